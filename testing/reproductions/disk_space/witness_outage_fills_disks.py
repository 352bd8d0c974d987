# Covered by: disk_that_fills_without_the_witness_loses_no_record_and_recovers_with_the_witness
"""A witness outage stops retention, so a paired group fills both disks. That must end with the outage, and delete nothing.

Steps:
1. Start 2 nodes with 1 group and a retention size of 8 MB. Each data directory is a tmpfs of 220 MiB.
2. Stop the witness store. --control omits this.
3. Append 5 MB/s for 42 s, or until an append fails.
4. Start the witness store, and send the remaining appends at the same rate.

Expected: in the outage the appends succeed until DISK_FULL, and no record is deleted. From 30 s after the outage at the
latest, every append succeeds. With --control, every append succeeds.
Duration: about 60 s. Needs unshare and ip.
"""

import time

from namespace_support import IS_CONTROL, enter_namespaces, run_tool
from support import (
    ProcessCluster,
    append_with_retries,
    create_stub,
    describe_error,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)

EXPECTED = "no record is deleted without the witness, and every append succeeds with it"
# 150 MB. The reserve of 32 MiB and the WAL take the rest of a disk.
MIN_ACCEPTED_COUNT = 300


class Cluster(ProcessCluster):
    def start_process(self, name, command, environment=None):
        if name.startswith("node-"):
            (self.directory / name).mkdir()
            run_tool(f"mount -t tmpfs -o size=220m tmpfs {self.directory / name}")
        super().start_process(name, command, environment)

    def stop_process(self, name, delete_marker=False):
        super().stop_process(name, delete_marker)
        if name.startswith("node-"):
            run_tool(f"umount {self.directory / name}")


def try_append(stubs, index):
    """Returns the RpcError of append number index, or None."""
    request = log_pb2.AppendRequest(group=0, idempotency_key=b"%d" % index, records=[{"value": bytes(500_000)}])
    try:
        append_with_retries(stubs, request, timeout_s=5)
    except grpc.RpcError as error:
        return error


def send_appends(stubs, first_index):
    """Sends 10 appends per second up to number 420. Returns the number and the RpcError of the first that fails."""
    start_time = time.monotonic()
    for index in range(first_index, 420):
        time.sleep(max(0, start_time + (index - first_index) / 10 - time.monotonic()))
        if error := try_append(stubs, index):
            return index, error
    return None, None


enter_namespaces()
with Cluster(2, ["--set", "storage.checkpoint_mb=2", "--set", "storage.min_free_disk_mb=32"]) as cluster:
    cluster.start_cluster(1, ["--retention-size", "8MB"])
    stubs = [create_stub(address) for address in cluster.endpoints]
    for index in range(0 if IS_CONTROL else 3):
        cluster.stop_process(f"witness-{index}")
    refused_index, error = send_appends(stubs, 0)
    if not IS_CONTROL:
        start_offset = stubs[0].Scan(log_pb2.ScanRequest(group=0), timeout=10).start_offset
        if not error or get_error_name(error) != "DISK_FULL" or refused_index < MIN_ACCEPTED_COUNT or start_offset:
            refusal = f"append {refused_index} gets {describe_error(error)}" if error else "no append is refused"
            report_result(EXPECTED, f"in the outage, {start_offset} records are deleted, and {refusal}", False)
        for index in range(3):
            cluster.start_witness(index)
        wait_until(lambda: not try_append(stubs, refused_index), 30)
        refused_index, error = send_appends(stubs, refused_index)
    cluster.print_log_lines("trim|full")

got = f"append {refused_index} fails although the witness runs: {describe_error(error)}" if error else EXPECTED
report_result(EXPECTED, got, not error)
