# Covered by: retention_that_no_round_has_seen_is_required_until_that_round
"""A restore accepts a lower retention limit than its snapshot had, if no round of the backup has seen that limit.

Steps:
1. Create a cluster with a retention age of 1 day, append a record, and back up.
2. Raise the age to 90 days, and note the time. --control backs up now.
3. Lower the age to 1 day again, and back up.
4. Restore the noted time into a cluster with an age of 1 day.

Expected: the restore rejects the cluster. Duration: about 15 s.
"""

import time

from backup_support import BackupCluster, create_restore_target
from support import IS_CONTROL, get_unix_ms, log_pb2, report_result

FLAGS = ["--retention-age", "1d"]

with BackupCluster(up_flags=FLAGS) as original, create_restore_target(1, up_flags=FLAGS) as restored:
    backup_path = original.directory / "backup"
    original.append_records(0, [log_pb2.NewRecord(value=b"before")])
    original.run_backup_once(backup_path)
    original.run_command("cluster", "retention", "--retention-age", "90d")
    time.sleep(2)
    until_ms = get_unix_ms()
    if IS_CONTROL:
        original.run_backup_once(backup_path)
    original.run_command("cluster", "retention", *FLAGS)
    time.sleep(2)
    original.append_records(0, [log_pb2.NewRecord(value=b"after")])
    original.run_backup_once(backup_path)
    result = restored.restore_backup(backup_path, "--until", until_ms, check=False)
    assert result.returncode == 0 or "--retention-age 90d" in result.stderr, result.stderr
    report_result("a rejected restore", f"exit status {result.returncode}", result.returncode != 0)
