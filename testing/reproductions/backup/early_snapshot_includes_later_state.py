# Covered by: snapshot_excludes_a_later_command_of_a_group_without_a_cursor
"""A snapshot from before a backup's first run has a later cursor commit, so the restored consumer skips records.

Steps, with default settings:
1. Append 10 records to a group without a cursor. --control runs the first backup before this.
2. Note the time. 2 s later, a consumer has processed the records, and commits the cursor `billing` at offset 10.
3. Append a record, back up, restore the noted time, and read the cursor.

Expected: the restored group has no cursor `billing`, or the restore rejects the time. Duration: about 15 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, log_pb2, report_result


def run_backup():
    result = source.run_command("backup", "run", "--to", backup_path, "--once")
    assert result.returncode == 0, result.stderr


with FaultCluster() as source, FaultCluster() as target:
    backup_path = source.directory / "backup"
    source.start_led_by_node_0()
    stub = create_stub(source.endpoints[0])
    if IS_CONTROL:
        run_backup()
    for _ in range(10):
        append_with_retries([stub], create_payment(0))
    time.sleep(1)
    until_ms = time.time_ns() // 10**6
    time.sleep(2)
    stub.CommitCursor(log_pb2.CommitCursorRequest(group=0, name="billing", offset=10), timeout=5)
    append_with_retries([stub], create_payment(0))
    run_backup()
    print(source.run_command("backup", "verify", "--from", backup_path).stdout, end="")

    target.start_cluster(1, ["--for-restore"])
    result = target.run_command("backup", "restore", "--from", backup_path, "--until", until_ms)
    print(result.stdout, result.stderr, sep="", end="")
    if result.returncode:
        assert not IS_CONTROL and "snapshot" in result.stderr, "the restore has failed for another reason than its time"
        report_result("no cursor, or a rejection of the time", "the restore rejects the time", True)
    reply = create_stub(target.endpoints[0]).ListCursors(
        log_pb2.ListCursorsRequest(group=0, name="billing"), timeout=10
    )

offsets = [cursor.offset for cursor in reply.cursors]
report_result(
    "no cursor, or a rejection of the time",
    f"the restored cursors are at {offsets}, and the log ends at offset {reply.end_offset}",
    not offsets,
)
