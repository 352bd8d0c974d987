# Covered by: trim_to_the_cursor_of_the_backup_drops_no_entry_that_it_lacks
"""A restore to a time before a trim lacks the trimmed records if compaction ran before the backup copied the trim.

1. Append 20 records with `expires`, and start `twinlog backup run` with its default interval.
2. Wait until the backup's cursor has passed them. The group is idle. Note the time, and check that all 20 keys exist.
3. 2 s later, trim the whole group. The trim starts a checkpoint and a compaction, which drops its entry and its seal.
4. After the next round of the backup, restore the noted time into a new cluster.

Expected: the restored group has the 20 records and keys, or the restore rejects the time.
--control trims all records but the last, so that compaction keeps the entry of the trim.
"""

import sys
import time

from backup_support import BackupCluster, create_restore_target, list_restorable_times
from support import get_unix_ms, log_pb2, report_result, wait_until

RECORD_COUNT = 20
KEYS = [b"order/%d" % index for index in range(RECORD_COUNT)]


def describe_group(cluster):
    reply = cluster.send_request("Get", log_pb2.GetRequest(group=0, keys=KEYS))
    start_offset = cluster.list_cursors(0).start_offset
    key_count = sum(result.HasField("record") for result in reply.results)
    return f"start_offset={start_offset}, {len(cluster.read_records(0, start_offset))} records, {key_count} keys"


with BackupCluster() as source, create_restore_target(1) as target:
    url = source.directory / "backup"
    for key in KEYS:
        source.append_records(0, [log_pb2.NewRecord(key=key, value=b"open", expires=True)])
    with source.run_backup_process(url, "--log-level", "error"):
        is_copied = lambda: [cursor.offset for cursor in source.list_cursors(0).cursors] == [RECORD_COUNT]  # noqa: E731
        assert wait_until(is_copied, 30), "the cursor of the backup has not reached the end of the log after 30 s"
        time.sleep(1)
        snapshot_time, expected = get_unix_ms(), describe_group(source)
        time.sleep(2)
        source.trim_group(0, RECORD_COUNT - ("--control" in sys.argv))
        source.append_records(0, [log_pb2.NewRecord(key=b"later", value=b"1")])
        is_offered = lambda: list_restorable_times(url)[-1][1] > snapshot_time + 2000  # noqa: E731
        assert wait_until(is_offered, 40, 1), "the backup has no snapshot after the trim after 40 s"
    print("restorable times:", list_restorable_times(url), "snapshot time:", snapshot_time)
    result = target.restore_backup(url, "--until", snapshot_time, check=False)
    is_rejected = "has no snapshot at" in result.stderr
    assert is_rejected or result.returncode == 0, f"the restore failed: {result.stderr}"
    got = "the restore rejects the time" if is_rejected else describe_group(target)
    report_result(expected, got, is_rejected or got == expected)
