"""Clusters whose data directories can have file systems of their own, and helpers for storage faults."""

import os
import random
import re
import shutil
import subprocess
import time
from pathlib import Path

from rollback_support import FaultCluster, create_cut_rule

from support import ProcessCluster, create_stub, get_error_name, grpc, log_pb2, wait_until

MIB = 1 << 20


class StorageCluster(ProcessCluster):
    def __init__(self, node_count=2, settings=()):
        super().__init__(node_count, [part for setting in settings for part in ("--set", setting)])
        self.mount_points = []
        self.stubs = [create_stub(address) for address in self.endpoints]

    def __exit__(self, *arguments):
        for name in list(self.processes):
            self.stop_process(name)
        for mount_point in self.mount_points:
            subprocess.run(["umount", mount_point], stderr=subprocess.DEVNULL)
        super().__exit__(*arguments)

    def get_data_directory(self, node_id):
        return self.directory / f"node-{node_id}"

    def mount_file_system(self, node_id, *mount_arguments):
        """Mounts a file system at the data directory of node_id. It needs root."""
        mount_point = self.get_data_directory(node_id)
        mount_point.mkdir(exist_ok=True)
        subprocess.check_call(["mount", *mount_arguments, mount_point])
        if mount_point not in self.mount_points:
            self.mount_points.append(mount_point)

    def mount_tmpfs(self, node_id, size_mib):
        self.mount_file_system(node_id, "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs")

    def get_image_path(self, node_id):
        return self.directory / f"node-{node_id}.image"

    def mount_ext4(self, node_id, size_mib=1024):
        """Mounts the image of node_id on a loop device, and formats it first if it does not exist."""
        image_path = self.get_image_path(node_id)
        if not image_path.exists():
            subprocess.check_call(
                ["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path, f"{size_mib}M"], stdout=subprocess.DEVNULL
            )
        self.mount_file_system(node_id, "-o", "loop", image_path)

    def get_free_bytes(self, node_id):
        statistics = os.statvfs(self.get_data_directory(node_id))
        return statistics.f_bavail * statistics.f_frsize

    def fill_disk(self, node_id, free_bytes):
        """Allocates all but free_bytes of the file system, as another program would. A node ignores subdirectories."""
        path = self.get_data_directory(node_id) / "other-program" / "filler"
        path.parent.mkdir(exist_ok=True)
        with open(path, "ab") as filler:
            os.posix_fallocate(filler.fileno(), filler.tell(), max(self.get_free_bytes(node_id) - free_bytes, 1))

    def delete_filler(self, node_id):
        (self.get_data_directory(node_id) / "other-program" / "filler").unlink(missing_ok=True)

    def list_data_files(self, node_id):
        return sorted(self.get_data_directory(node_id).glob("*.data"))

    def find_segment(self, node_id, key_number):
        """Returns the log's segment with that key of load_keys. The scan index copies balances into later files."""
        return next(path for path in self.list_data_files(node_id) if b"%08d" % key_number in path.read_bytes())

    def read_log(self, node_id):
        return (self.directory / f"node-{node_id}.log").read_text(errors="replace")

    def is_running(self, node_id):
        process = self.processes.get(f"node-{node_id}")
        return process is not None and process.poll() is None

    def call_with_retries(self, method_name, request, timeout_s=30):
        """Repeats a call on all nodes while it is unavailable, overloaded or timed out."""
        deadline = time.monotonic() + timeout_s
        while True:
            for stub in self.stubs:
                try:
                    return getattr(stub, method_name)(request, timeout=5)
                except grpc.RpcError as error:
                    is_transient = (
                        error.code().name in ("UNAVAILABLE", "DEADLINE_EXCEEDED")
                        or get_error_name(error) == "OVERLOADED"
                    )
                    if not is_transient or time.monotonic() > deadline:
                        raise
            time.sleep(0.05)

    def append_records(self, group, records):
        """Returns the next offset of the group."""
        request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=records)
        return self.call_with_retries("Append", request).first_offset + len(records)

    def try_append(self, group, records):
        """Returns False for DISK_FULL."""
        try:
            self.append_records(group, records)
            return True
        except grpc.RpcError as error:
            if get_error_name(error) != "DISK_FULL":
                raise
            return False

    def load_keys(self, group, key_numbers, **record_fields):
        """Appends a record with record_fields for each number in the range key_numbers, whose length is a multiple of 1,000."""
        template = log_pb2.AppendRequest(records=[{"key": b"K" * 8, **record_fields}]).SerializeToString()
        template = template.replace(b"%", b"%%").replace(b"K" * 8, b"%08d") * 1000
        for first_number in key_numbers[::1000]:
            request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16))
            request.MergeFromString(template % tuple(range(first_number, first_number + 1000)))
            self.call_with_retries("Append", request)

    def trim_to_end(self, group):
        self.trim_log(
            group, self.call_with_retries("Get", log_pb2.GetRequest(group=group, keys=[b"absent"])).end_offset
        )

    def get_segment_mib(self, node_id):
        return int(self.get_metrics(node_id)["storage_segment_bytes"]) // MIB

    def trim_log(self, group, before_offset):
        self.call_with_retries("Trim", log_pb2.TrimRequest(group=group, before_offset=before_offset))

    def get_value(self, group, key):
        """Returns None for an absent key."""
        result = self.call_with_retries("Get", log_pb2.GetRequest(group=group, keys=[key])).results[0]
        return result.record.value if result.HasField("record") else None

    def wait_until_files_are_stable(self, stable_s=4, timeout_s=60):
        """Waits until no node has created or deleted a data file for stable_s."""
        state = {"files": None, "since": 0}

        def is_stable():
            files = [self.list_data_files(node_id) for node_id in range(len(self.endpoints))]
            if files != state["files"]:
                state.update(files=files, since=time.monotonic())
            return time.monotonic() - state["since"] >= stable_s

        assert wait_until(is_stable, timeout_s), f"the data files still change after timeout_s={timeout_s}"


class DiskCluster(FaultCluster):
    def __init__(self, node_count=4, settings=()):
        super().__init__(node_count, [part for setting in settings for part in ("--set", setting)])
        self.node_ids, self.mounted_names = range(node_count), []
        self.stubs = [create_stub(address) for address in self.endpoints]

    def __exit__(self, *arguments):
        for name in list(self.processes):
            self.stop_process(name)
        for name in self.mounted_names:
            subprocess.run(["umount", "--lazy", self.directory / name])
        super().__exit__(*arguments)

    def mount_tmpfs(self, name, size_mib):
        (self.directory / name).mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", self.directory / name])
        self.mounted_names.append(name)

    def get_free_bytes(self, name):
        return shutil.disk_usage(self.directory / name).free

    def fill_disk(self, name, free_bytes):
        """Allocates all but free_bytes, as another program would."""
        path = self.directory / name / "other-program" / "filler"
        path.parent.mkdir(exist_ok=True)
        with open(path, "ab") as filler:
            while (byte_count := min(self.get_free_bytes(name) - free_bytes, 16 * MIB)) > 0:
                try:
                    os.posix_fallocate(filler.fileno(), os.path.getsize(path), byte_count)
                except OSError:
                    break

    def delete_filler(self, name):
        (self.directory / name / "other-program" / "filler").unlink(missing_ok=True)

    def set_rack_cut(self, is_cut):
        for node_id in self.node_ids:
            other_ids = self.node_ids[1 - node_id % 2 :: 2]
            remotes = [
                address for other in other_ids for address in (self.get_peer_address(other), self.endpoints[other])
            ]
            self.set_faults(node_id, {"links": [create_cut_rule(remotes)] if is_cut else []})

    def get_peak_rss_mib(self, name):
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.processes[name].pid}/status").read_text())[1]) >> 10

    def list_placements(self):
        groups = self.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups
        return [(group.primary_node_id, group.secondary_node_id) for group in groups]

    def call_with_retries(self, method_name, request, timeout_s=30, node_ids=None):
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return getattr(self.stubs[random.choice(node_ids or self.node_ids)], method_name)(request, timeout=3)
            except grpc.RpcError as error:
                is_transient = get_error_name(error) in ("UNAVAILABLE", "DEADLINE_EXCEEDED", "OVERLOADED", "NOT_LEADER")
                if not is_transient or time.monotonic() > deadline:
                    raise
                time.sleep(0.05)

    def send_batch(self, node_id, requests, timeout_s=3):
        """Returns the CallReply of each of the AppendRequests, or None where no reply has arrived."""
        calls = [
            log_pb2.Call(id=index + 1, timeout_ms=int(timeout_s * 1000), append=it) for index, it in enumerate(requests)
        ]
        messages, replies = [log_pb2.BatchRequest()], [None] * len(requests)
        message_bytes = 0
        for call in calls:
            if (message_bytes := message_bytes + call.ByteSize()) > MIB:
                messages.append(log_pb2.BatchRequest())
                message_bytes = call.ByteSize()
            messages[-1].calls.append(call)
        try:
            for message in self.stubs[node_id].Batch(iter(messages), timeout=timeout_s + 1):
                for reply in message.replies:
                    replies[reply.id - 1] = reply
        except grpc.RpcError:
            pass
        return replies

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")
