# Covered by: snapshot_requires_the_longest_retention_since_its_time
"""A restore to a time before a mistaken retention limit accepts that limit, and so deletes the restored records again.

Steps, with one group and default settings:
1. Without a retention limit, append 5 records, trim the first, run the backup, and note the time.
2. Lower the retention age to 3 s by mistake, append again, and run the backup. --control omits this step.
3. Give a new cluster the same limit, and restore the noted time, at which the old cluster had no limit.

Expected: the restore refuses the shorter retention, or the restored cluster keeps the records from offset 1. Duration: about 30 s.
"""

import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, get_unix_ms, log_pb2, report_result, wait_until

RECORD_COUNT = 5
RETENTION_ARGUMENTS = ["cluster", "retention", "--retention-age", "3s", "--yes"]


def get_start_offset():
    return target.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=0)).start_offset


with LedgerCluster(1) as source, LedgerCluster(1, is_restore_target=True) as target:
    url = source.directory / "backup"
    for index in range(RECORD_COUNT):
        request = log_pb2.AppendRequest(group=0, idempotency_key=b"event/%d" % index, records=[{"value": b"event"}])
        source.call_with_retries("Append", request)
    # A trim starts a checkpoint. Retention sees only the records in segments.
    source.call_with_retries("Trim", log_pb2.TrimRequest(group=0, before_offset=1))
    source.run_step("backup", "run", "--to", url, "--once")
    source.put_key(0, b"before-the-noted-time")
    time.sleep(0.5)
    until_ms = get_unix_ms()
    time.sleep(0.5)
    source.put_key(0, b"after-the-noted-time")
    source.run_step("backup", "run", "--to", url, "--once")
    if not IS_CONTROL:
        source.run_step(*RETENTION_ARGUMENTS)
        source.put_key(0, b"after-the-mistake")
        source.run_step("backup", "run", "--to", url, "--once")
    target.run_step(*RETENTION_ARGUMENTS)
    result = target.run_step("backup", "restore", "--from", url, "--until", until_ms, check=False)
    expected = "the restore refuses the shorter retention, or start_offset stays 1"
    if result.returncode:
        assert "retention" in result.stderr, "the restore has failed for another reason than the retention"
        report_result(expected, "the restore refuses the shorter retention", True)
    wait_until(lambda: get_start_offset() > 1, 45)
    start_offset = get_start_offset()

report_result(expected, f"the restore exits with 0, and start_offset becomes {start_offset}", start_offset == 1)
