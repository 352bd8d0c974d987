# Covered by: holding_cursor_keeps_the_entries_after_the_last_trimmed_record
"""Every later snapshot lacks a cursor's commit and a producer's rejection that compaction drops before their copy.

1. Append 20 records, commit the holding cursor `settlement` at offset 5, and start `twinlog backup run` with its default interval.
2. Wait until the backup's cursor has passed the records. The consumer commits offset 20. A producer's debit gets OVERDRAFT.
3. Trim the consumed records, which both cursors allow. Then fund the account.
4. Once the backup has all of that, restore its latest snapshot, and repeat the rejected debit in the new generation.

Expected: the restored cursor is at offset 20, and the repeat gets OVERDRAFT again. --control omits the trim.
"""

import sys
import time
import uuid

from backup_support import BackupCluster, CallError, create_restore_target
from support import log_pb2, report_result, wait_until

RECORD_COUNT = 20
PRODUCER_ID = str(uuid.uuid4())


def commit_cursor(cluster, offset):
    request = log_pb2.CommitCursorRequest(group=0, name="settlement", offset=offset, holding=True)
    cluster.send_request("CommitCursor", request)


def send_debit(cluster):
    record = log_pb2.NewRecord(key=b"alice", add=log_pb2.BalanceChange(delta=-500, minimum=0))
    try:
        reply = cluster.append_records(
            0, [record], producer_id=PRODUCER_ID, sequence=1, generation=cluster.get_generation(0)
        )
    except CallError as error:
        return f"{error.name} with logged={error.error.logged}"
    return f"applied with balance {reply.balances[0]}"


def describe_group(cluster):
    reply = cluster.list_cursors(0)
    offsets = [cursor.offset for cursor in reply.cursors if cursor.name == "settlement"]
    return f"cursor at {offsets}, start_offset={reply.start_offset}, debit {send_debit(cluster)}"


with BackupCluster() as source, create_restore_target(1) as target:
    url = source.directory / "backup"
    for index in range(RECORD_COUNT):
        source.append_records(0, [log_pb2.NewRecord(value=b"event %d" % index)])
    commit_cursor(source, 5)

    def wait_until_copied(offset):
        def list_offsets():
            return [cursor.offset for cursor in source.list_cursors(0).cursors if cursor.name != "settlement"]  # noqa: E731

        assert wait_until(lambda: list_offsets() == [offset], 30), (
            f"the backup has not reached offset {offset} after 30 s"
        )

    with source.run_backup_process(url, "--log-level", "error"):
        wait_until_copied(RECORD_COUNT)
        commit_cursor(source, RECORD_COUNT)
        assert send_debit(source).startswith("OVERDRAFT"), "the debit of an empty account is not rejected"
        if "--control" not in sys.argv:
            source.trim_group(0, RECORD_COUNT)
        time.sleep(2)
        source.append_records(0, [log_pb2.NewRecord(key=b"alice", add=log_pb2.BalanceChange(delta=700))])
        wait_until_copied(RECORD_COUNT + 1)
    source.run_backup_once(url)
    target.restore_backup(url)
    expected, got = describe_group(source), describe_group(target)
    report_result(expected, got, got == expected)
