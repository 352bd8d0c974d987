# Covered by: colocation_leaves_a_quarter_of_a_shared_disk_free
"""`evacuate-rack` fills a disk that several nodes share, instead of keeping a quarter of it free.

The three nodes of rack-a have their data directories on one tmpfs of 1,500 MiB, as the nodes of one machine have
with the shipped units. --control gives each node a third of that as its own disk. The script runs in its own mount
namespace, so it needs root or user namespaces.

1. Fill rack-a, and kill rack-b. Resize the disks so that 27% is free, whatever the WAL takes. Every group takes payments.
2. Run `cluster evacuate-rack rack-b`, and wait for 10 s.
3. Append 2 MB to each group, which is 2% of the space.

Expected: the groups that do not fit stay solo, about a quarter of the space stays free, and every group takes step 3.
"""

import os
import shutil
import subprocess
import time

from operator_support import IS_CONTROL, PaymentCluster
from rollback_support import enter_mount_namespace
from support import append_with_retries, grpc, log_pb2, report_result

enter_mount_namespace()

GROUP_COUNT, GROUP_MB, NODE_DISK_MIB = 18, 46, 500
INITIAL_FREE_SHARE = 0.27
NODE_FLAGS = ["--set", "storage.min_free_disk_mb=16", "--set", "storage.checkpoint_mb=4"]


class SharedDiskCluster(PaymentCluster):
    def get_disk_path(self, node_id):
        return self.directory / f"disk-{node_id if IS_CONTROL else 0}"

    def start_process(self, name, command, environment=None):
        if name in ("node-0", "node-2", "node-4"):
            command[command.index("--data-dir") + 1] = self.get_disk_path(int(name[-1])) / name
        super().start_process(name, command, environment)

    def __enter__(self):
        super().__enter__()
        self.disk_paths = {self.get_disk_path(node_id) for node_id in (0, 2, 4)}
        size_mib = 3 * NODE_DISK_MIB // len(self.disk_paths)
        for path in self.disk_paths:
            path.mkdir()
            subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path])
        return self

    def __exit__(self, *arguments):
        for name in list(self.processes):
            self.stop_process(name)
        for path in self.disk_paths:
            subprocess.call(["umount", path])
        super().__exit__(*arguments)

    def resize_disks(self):
        for path in self.disk_paths:
            size_bytes = int(shutil.disk_usage(path).used / (1 - INITIAL_FREE_SHARE))
            subprocess.check_call(["mount", "-o", f"remount,size={size_bytes}", path])

    def get_free_percent(self):
        return min(100 * usage.free // usage.total for usage in map(shutil.disk_usage, self.disk_paths))

    def accepts_records(self, group):
        """Returns whether group takes 2 MB."""
        try:
            for _ in range(2):
                request = log_pb2.AppendRequest(
                    group=group, idempotency_key=os.urandom(16), records=[{"value": os.urandom(10**6)}]
                )
                append_with_retries(self.create_stubs(), request, 1)
        except grpc.RpcError:
            return False
        return True

    def list_refusing_groups(self):
        return [group for group in range(GROUP_COUNT) if not self.accepts_records(group)]


with SharedDiskCluster(node_count=6, node_flags=NODE_FLAGS) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    value = os.urandom(10**6)
    for _ in range(GROUP_MB):
        for group in range(GROUP_COUNT):
            cluster.append_values(group, [value], (0, 2, 4))
    for node_id in (1, 3, 5):
        cluster.erase_node(node_id)
    cluster.wait_for_group_counts(solo=GROUP_COUNT)
    time.sleep(10)  # The nodes delete their spare WAL files.
    cluster.resize_disks()
    time.sleep(2)  # The nodes report their space.
    assert all(cluster.send_payment(group) for group in range(GROUP_COUNT)), "a group refuses payments before step 2"
    initial_free_percent = cluster.get_free_percent()
    cluster.run_cluster_command("evacuate-rack", "rack-b", "--stall-timeout", "8s")
    time.sleep(10)
    refusing_groups, free_percent = cluster.list_refusing_groups(), cluster.get_free_percent()
    print(cluster.run_command("cluster", "status").stdout[:2500])
    report_result(
        "at least 10% stays free, and every group takes appends",
        f"the free space fell from {initial_free_percent}% to {free_percent}%, and {len(refusing_groups)} of "
        f"{GROUP_COUNT} groups refuse appends",
        free_percent >= 10 and not refusing_groups,
    )
