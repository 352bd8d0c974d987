# Covered by: snapshot_requires_the_longest_retention_since_its_time
"""A backup does not store a raised retention limit, so a restore accepts the old one and deletes retained records.

1. Create a cluster with a retention age of 20 s, append 10 records, trim the first, and run `twinlog backup run --once`.
2. Raise the retention age to 90 days and the idempotency window to 30 days. Run `twinlog backup run --once` again.
3. Restore into a cluster that was created with the same flags as the first, and wait until the records are 30 s old.

Expected: the restore rejects the shorter limits. --control appends one record before the second backup.
"""

import sys
import time

from backup_support import BackupCluster, create_restore_target
from support import log_pb2, report_result, wait_until

UP_FLAGS = ["--retention-age", "20s"]

with BackupCluster(up_flags=UP_FLAGS) as source, create_restore_target(1, up_flags=UP_FLAGS) as target:
    url = source.directory / "backup"
    for index in range(10):
        source.append_records(0, [log_pb2.NewRecord(value=b"statement %d" % index)])
    source.trim_group(0, 1)  # A trim starts a checkpoint. Retention sees only records in segments.
    for _ in range(3):  # The commit of the backup's cursor is a change that the next run copies.
        source.run_backup_once(url)
    print(source.run_command("cluster", "retention", "--retention-age", "90d", "--idempotency-window", "30d"))
    if "--control" in sys.argv:
        source.append_records(0, [log_pb2.NewRecord(value=b"later")])
    time.sleep(2)
    print(source.run_backup_once(url))
    result = target.restore_backup(url, check=False)
    print(result.stdout, result.stderr)
    is_rejected = "--retention-age 90d" in result.stderr and "--idempotency-window 30d" in result.stderr
    assert is_rejected or result.returncode == 0, f"the restore failed: {result.stderr}"
    got = "the restore rejects the cluster"
    if not is_rejected:
        wait_until(lambda: target.list_cursors(0).start_offset > 1, 45)
        start_offsets = [cluster.list_cursors(0).start_offset for cluster in (source, target)]
        got = "the restore succeeds, and start_offset is {} in the original and {} in the restored group".format(
            *start_offsets
        )
    report_result("the restore rejects the cluster", got, is_rejected)
