# Covered by: other_group_follows_the_highest_accepted_logical_time
"""One accepted call with a high logical time makes every later snapshot and backup of the cluster fail.

Steps:
1. Start 2 groups, and append a payment to each.
2. Call Seal on group 0 with logical_time = 2^49, the documented limit. --reconcile instead sends a correction whose
   logical_time is in microseconds, which Seal rejects. --control seals at the current time.
3. Run `twinlog scan --all --summary` and `twinlog backup run --once`.

Expected: the call of step 2 is rejected, or both commands succeed. Duration: about 20 s.
"""

import subprocess
import sys
import time

from support import (
    TWINLOG,
    LocalCluster,
    append_with_retries,
    create_payment,
    create_stub,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
)

MAX_SEAL_LOGICAL_TIME = 1 << 49
EXPECTED = "a rejection, or a snapshot and a backup"


def raise_logical_time(stub):
    unix_ms = time.time_ns() // 10**6
    if "--control" in sys.argv:
        stub.Seal(log_pb2.SealRequest(group=0, logical_time=unix_ms), timeout=10)
    elif "--reconcile" in sys.argv:
        correction = log_pb2.ChannelCorrection(position={"group": 1}, logical_time=unix_ms * 1000, source_generation=1)
        request = log_pb2.ReconcileRequest(group=0, generation=1, correction=correction, has_read_debit_copies=True)
        stub.Reconcile(request, timeout=10)
    else:
        stub.Seal(log_pb2.SealRequest(group=0, logical_time=MAX_SEAL_LOGICAL_TIME), timeout=10)


def get_command_error(cluster, *arguments):
    """Returns the last line of the command's standard error, or None if it exits with 0."""
    command = [TWINLOG, *arguments, "--dir", cluster.directory]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=45)
    except subprocess.TimeoutExpired:
        return "no exit within 45 s"
    return result.stderr.strip().splitlines()[-1] if result.returncode else None


with LocalCluster(2, 2) as cluster:
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    for group in range(2):
        append_with_retries(stubs, create_payment(group))
    try:
        raise_logical_time(stubs[0])
    except grpc.RpcError as error:
        assert get_error_name(error) == "INVALID_ARGUMENT" and "logical_time" in error.details(), error
        report_result(EXPECTED, f"rejected: {error.details()}", True)
    snapshot_error = get_command_error(cluster, "scan", "--all", "--summary")
    backup_directory = cluster.directory / "backup"
    backup_error = get_command_error(cluster, "backup", "run", "--once", "--timeout", "10s", "--to", backup_directory)
errors = f"snapshot error: {snapshot_error}; backup error: {backup_error}"
report_result(EXPECTED, errors, not (snapshot_error or backup_error))
