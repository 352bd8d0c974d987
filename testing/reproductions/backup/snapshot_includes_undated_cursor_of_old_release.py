# Covered by: cursor_without_a_seal_makes_the_times_up_to_the_next_entry_uncertain
"""A snapshot has a later cursor commit that a node of release 0.5.0 has logged before the backup's first run.

Steps, with default settings:
1. Append a record to a cluster of $TWINLOG_0_5. With --control, that cluster runs the current release.
2. Note the time. 2 s later, commit the cursor `billing`, and append another record.
3. Back up and restore the noted time, with the current release.

Expected: the restored group has no cursor `billing`, or the restore rejects the time. Duration: about 15 s.
"""

import os
import time

from backup_support import BackupCluster, create_restore_target
from command_support import run_twinlog
from support import IS_CONTROL, TWINLOG, get_unix_ms, log_pb2, report_result

EXPECTED = "no cursor, or a rejection of the time"

with BackupCluster(binary=TWINLOG if IS_CONTROL else os.environ["TWINLOG_0_5"]) as old, create_restore_target(1) as new:
    old.append_records(0, [log_pb2.NewRecord(value=b"before")])
    time.sleep(0.5)
    until_ms = get_unix_ms()
    time.sleep(2)
    old.send_request("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=1))
    old.append_records(0, [log_pb2.NewRecord(value=b"after")])
    old.migrate_cluster()
    run_twinlog("backup", "run", "--to", old.directory / "backup", "--once", cluster=old, check=True)
    result = new.restore_backup(old.directory / "backup", "--until", until_ms, check=False)
    if result.returncode:
        assert not IS_CONTROL and "no snapshot" in result.stderr, result.stderr
        report_result(EXPECTED, "the restore rejects the time", True)
    names = [cursor.name for cursor in new.list_cursors(0).cursors]
    report_result(EXPECTED, f"the restored cursors are {names}", not names)
