# Covered by: lost_series_that_was_sealed_ahead_ends_at_the_recovery
"""A backup offers a snapshot that has one group's lost history, and another group's records from after the recovery.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Kill node 1. Write the key `lost` in group 0, and seal that group 60 s ahead. --control omits the seal. Back up.
2. Rack a loses its disks. Recover group 0, which loses that key.
3. Write `order` in group 0, and then `receipt` in group 1. Note the time. Write again, and back up.
4. Restore the noted time.

Expected: the snapshot has `order` and `receipt` without `lost`, or the restore rejects the time. Duration: about 25 s.
"""

import os
import time

from ledger_support import FundedLedgerCluster
from support import IS_CONTROL, create_stub, log_pb2, report_result
from rollback_support import FaultCluster

KEYS = [(0, b"lost"), (0, b"order"), (1, b"receipt")]


def get_unix_ms():
    return time.time_ns() // 10**6


def put_key(group, key):
    request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=[{"key": key, "value": b"1"}])
    source.call_with_retries("Append", request)


def run_backup():
    source.run_command("backup", "run", "--to", backup_path, "--once")


with FundedLedgerCluster(2) as source, FaultCluster() as target:
    backup_path = source.directory / "backup"
    run_backup()
    source.inject_fault("kill", "--target", "node:1")
    time.sleep(3)
    put_key(*KEYS[0])
    if not IS_CONTROL:
        source.call_with_retries("Seal", log_pb2.SealRequest(group=0, logical_time=get_unix_ms() + 60_000))
    run_backup()
    source.lose_rack_a()
    assert source.recover_group_0().returncode == 0, "`cluster recover` has failed"
    source.wait_until_paired()
    for group, key in KEYS[1:]:
        put_key(group, key)
    time.sleep(1)
    until_ms = get_unix_ms()
    time.sleep(1)
    for group in range(2):
        put_key(group, b"later")
    run_backup()
    print(target.run_command("backup", "verify", "--from", backup_path).stdout, end="")

    target.start_cluster(2, ["--for-restore"])
    result = target.run_command("backup", "restore", "--from", backup_path, "--until", until_ms)
    print(result.stdout, result.stderr, sep="", end="")
    expected = "the keys ['order', 'receipt'], or a rejection of the time"
    if result.returncode:
        assert not IS_CONTROL and "snapshot" in result.stderr, "the restore has failed for another reason than its time"
        report_result(expected, "the restore rejects the time", True)
    stub = create_stub(target.endpoints[0])
    replies = {key: stub.Get(log_pb2.GetRequest(group=group, keys=[key]), timeout=10) for group, key in KEYS}

keys = [key.decode() for key, reply in replies.items() if reply.results[0].HasField("record")]
report_result(expected, f"the restored keys are {keys}", keys == ["order", "receipt"])
