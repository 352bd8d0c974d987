# Covered by: search_by_time_passes_appends_without_records_in_memory
"""After a restore from a base, `History` and `Read` convert a time into an offset below the trim point.

1. Append 1,000 payments of one account, trim them, and wait for their compaction. Append 100 further payments.
2. Run the first `twinlog backup run --once`, which takes a base, and restore it into a new cluster.
3. At once, before the next checkpoint, request in both clusters
   the history of the last 50 payments by `from_time`, that of 25 by `from_time` and `to_time`,
   and the log by `from_time`. All these times are far above the trim point.

Expected: both clusters give the same answers. --control omits the trim.
"""

import sys
import time

from backup_support import BackupCluster, CallError, create_restore_target
from support import get_unix_ms, log_pb2, report_result


def append_payments(cluster, payment_count):
    """Returns a time between these payments and the next."""
    for _ in range(payment_count):
        cluster.append_records(0, [log_pb2.NewRecord(key=b"alice", add=log_pb2.BalanceChange(delta=1))])
    time.sleep(0.1)
    unix_ms = get_unix_ms()
    time.sleep(0.1)
    return unix_ms


def describe_history(cluster, **times):
    request, changes = log_pb2.HistoryRequest(group=0, key=b"alice", **times), []
    while (page := cluster.send_request("History", request)).HasField("next_cursor"):
        changes += page.changes
        request.cursor.CopyFrom(page.next_cursor)
    return f"{len(changes) + len(page.changes)} changes with trimmed={page.trimmed}"


def describe_answers(cluster, from_time, to_time):
    try:
        records = cluster.send_request("Read", log_pb2.ReadRequest(group=0, from_time=from_time)).records
        read_result = f"{len(records)} records"
    except CallError as error:
        read_result = error.name
    return (
        f"History(from_time): {describe_history(cluster, from_time=from_time)}; "
        f"History(from_time, to_time): {describe_history(cluster, from_time=from_time, to_time=to_time)}; "
        f"Read(from_time): {read_result}"
    )


with BackupCluster() as source, create_restore_target(1) as target:
    url = source.directory / "backup"
    append_payments(source, 1000)
    if "--control" not in sys.argv:
        source.trim_group(0, 1000)
    time.sleep(3)
    times = [append_payments(source, payment_count) for payment_count in (50, 25, 25)][:2]
    source.run_backup_once(url)
    target.restore_backup(url)
    got, expected = describe_answers(target, *times), describe_answers(source, *times)
    report_result(expected, got, got == expected)
