# Covered by: lost_series_of_an_unreachable_group_ends_at_its_recovery
"""A backup that never reaches a recovered group offers its lost history beside later records of another group.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Back up. Kill node 1, write `lost` in group 0, seal that group 60 s ahead, and back up.
2. Rack a loses its disks. Recover group 0, which loses that key. Write `order` in it, and then `receipt` in group 1.
3. Kill nodes 0 and 1, except with --control. Back up for 15 s, and restore the latest snapshot.

Expected: the snapshot does not have both `lost` and `receipt`. Duration: about 45 s.
"""

import time

from backup_support import create_restore_target
from ledger_support import FundedLedgerCluster
from support import IS_CONTROL, get_unix_ms, log_pb2, report_result


def write_key(group, key):
    records = [{"key": key, "value": b"1"}]
    source.call_with_retries("Append", log_pb2.AppendRequest(group=group, idempotency_key=key, records=records))


with FundedLedgerCluster(2) as source, create_restore_target(2) as target:
    backup_command = ["backup", "run", "--to", source.directory / "backup", "--once"]
    source.run_command(*backup_command)
    source.inject_fault("kill", "--target", "node:1")
    time.sleep(3)
    write_key(0, b"lost")
    source.call_with_retries("Seal", log_pb2.SealRequest(group=0, logical_time=get_unix_ms() + 60_000))
    source.run_command(*backup_command)
    source.lose_rack_a()
    assert source.recover_group_0().returncode == 0, "`cluster recover` has failed"
    source.wait_until_paired()
    write_key(0, b"order")
    write_key(1, b"receipt")
    for node_id in () if IS_CONTROL else (0, 1):
        source.inject_fault("kill", "--target", f"node:{node_id}")
    source.run_command(*backup_command, "--timeout", "15s", check=False)
    target.restore_backup(source.directory / "backup")
    keys = {record.key for group in range(2) for record in target.read_records(group, 0)}
    report_result("one history", f"the restored keys are {sorted(keys)}", not {b"lost", b"receipt"} <= keys)
