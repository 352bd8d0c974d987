"""Backs up and restores `twinlog local` clusters, in a directory or on MinIO, and reads a group's state through the API."""

import contextlib
import itertools
import json
import subprocess
import threading
import time

from command_support import run_json, run_twinlog
from support import TWINLOG, LocalCluster, create_stub, decode_error, get_error_name, grpc, log_pb2, report_result
from witness_support import PROXY_PORT, HttpProxyServer

BUCKET, S3_URL = "witness", "s3://witness/backup"
RETRIED_ERROR_NAMES = ("UNAVAILABLE", "NOT_LEADER", "DEADLINE_EXCEEDED", "OVERLOADED", "CANCELLED", "UNKNOWN")


class CallError(Exception):
    def __init__(self, rpc_error):
        self.name, self.error = get_error_name(rpc_error), decode_error(rpc_error)
        super().__init__(f"{self.name}: {self.error.message}")


def list_restorable_times(url):
    summary = run_json("backup", "verify", "--from", url)
    return [(times["start"], times["end"]) for times in summary["restorable_times"]]


class BackupCluster(LocalCluster):
    def __init__(self, node_count=2, group_count=1, settings=(), up_flags=(), binary=TWINLOG):
        super().__init__(node_count, group_count, settings, binary)
        self.up_arguments += up_flags

    def __enter__(self):
        super().__enter__()
        self.stubs = [create_stub(endpoint) for endpoint in self.endpoints]
        self.stub_cycle = itertools.cycle(self.stubs)
        self.stub = next(self.stub_cycle)
        return self

    def send_request(self, method, request, timeout_s=40):
        """Retries while the group is unavailable. Raises CallError for any other error, and after timeout_s."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return getattr(self.stub, method)(request, timeout=3)
            except grpc.RpcError as rpc_error:
                if get_error_name(rpc_error) not in RETRIED_ERROR_NAMES or time.monotonic() > deadline:
                    raise CallError(rpc_error) from None
                self.stub = next(self.stub_cycle)
                time.sleep(0.05)

    def append_records(self, group, records, **fields):
        return self.send_request("Append", log_pb2.AppendRequest(group=group, records=records, **fields))

    def list_cursors(self, group):
        return self.send_request("ListCursors", log_pb2.ListCursorsRequest(group=group))

    def get_generation(self, group):
        return self.list_cursors(group).header.generation

    def trim_group(self, group, before_offset):
        request = log_pb2.TrimRequest(group=group, before_offset=before_offset, generation=self.get_generation(group))
        return self.send_request("Trim", request)

    def read_records(self, group, from_offset):
        records, request = [], log_pb2.ReadRequest(group=group, from_offset=from_offset)
        while page := self.send_request("Read", request).records:
            records += page
            request.from_offset = page[-1].offset + 1
        return records

    def scan_records(self, group):
        request, records = log_pb2.ScanRequest(group=group, scope=log_pb2.SCAN_SCOPE_SNAPSHOT), []
        while (page := self.send_request("Scan", request)).HasField("next_cursor"):
            records += page.records
            request.cursor.CopyFrom(page.next_cursor)
        return records + list(page.records)

    def run_backup_once(self, url, *flags):
        return json.loads(self.run_command("backup", "run", "--to", url, "--once", "--json", *flags))

    def restore_backup(self, url, *flags, check=True, environment=None):
        return run_twinlog(
            "backup", "restore", "--from", url, *flags, "--dir", self.directory, check=check, environment=environment
        )

    @contextlib.contextmanager
    def run_backup_process(self, url, *flags):
        process = subprocess.Popen(
            [TWINLOG, *map(str, ["backup", "run", "--to", url, *flags, "--dir", self.directory])]
        )
        try:
            yield process
        finally:
            process.kill()
            process.wait()


def create_restore_target(group_count, node_count=2, settings=(), up_flags=()):
    return BackupCluster(node_count, group_count, settings, ["--for-restore", *up_flags])


def start_backup_store(store, handler_class=None):
    """Starts MinIO, behind a proxy if handler_class is set. Returns the AWS_ variables that select it."""
    store.start_minio()
    if handler_class:
        server = HttpProxyServer((store.host, PROXY_PORT), handler_class)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    return create_aws_variables(store, PROXY_PORT if handler_class else store.MINIO_PORT)


def create_aws_variables(store, port):
    return {
        "AWS_ENDPOINT": f"http://{store.host}:{port}",
        "AWS_ACCESS_KEY_ID": "test-user",
        "AWS_SECRET_ACCESS_KEY": "test-password",
    }


def run_backup_command(variables, *arguments, timeout_s=100):
    command = [TWINLOG, "backup", *map(str, arguments)]
    return subprocess.run(command, env=variables, capture_output=True, text=True, timeout=timeout_s)


def restore_unless_refused(target, url, until_ms, expected):
    """Restores the snapshot at `until_ms`. If that fails, ends the script, which passes if the time is not offered."""
    result = target.restore_backup(url, "--until", until_ms, check=False)
    if result.returncode:
        report_result(expected, result.stderr, "no snapshot" in result.stderr)
