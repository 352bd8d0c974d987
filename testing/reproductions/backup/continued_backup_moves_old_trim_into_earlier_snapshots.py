# Covered by: trim_after_the_start_is_uncertain_only_while_the_cursor_is_deleted
"""A backup that continues after the deletion of its cursor puts a trim of 0.5.0 into the snapshots before that trim.

Steps, with default settings, on a cluster of $TWINLOG_0_5. With --control, the cluster runs this release:
1. Take a backup with the cluster's binary, and delete its cursor.
2. Append three records, and note a time 1 s later. After another second, trim them, and append a further record.
3. Continue the backup with this release, and restore the noted time with it.

Expected: the time is refused, or the restored log has the three records. Duration: about 10 s.
"""

import time

from backup_support import BackupCluster, create_restore_target, restore_unless_refused
from command_support import run_twinlog
from support import IS_CONTROL, TWINLOG, find_binary, get_unix_ms, report_result

EXPECTED = "a refusal, or the start offset 0"

with BackupCluster(binary=TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_5")) as source:
    url = source.directory / "backup"
    source.append_records(0, [{"value": b"first"}])
    source.run_command("cursor", "delete", source.run_backup_once(url)["cursor"], "--holding")
    end_offset = source.append_records(0, [{"value": b"payment"}] * 3).first_offset + 3
    time.sleep(1)
    until_ms = get_unix_ms()
    time.sleep(1)
    source.trim_group(0, end_offset)
    source.append_records(0, [{"value": b"last"}])
    source.migrate_cluster()
    run_twinlog("backup", "run", "--once", "--to", url, cluster=source, check=True)

    with create_restore_target(1) as target:
        restore_unless_refused(target, url, until_ms, EXPECTED)
        start_offset = target.list_cursors(0).start_offset

report_result(EXPECTED, f"the snapshot from 1 s before the trim starts at offset {start_offset}", start_offset == 0)
