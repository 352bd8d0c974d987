# Covered by: single_seal_dates_no_command_of_a_group_without_a_cursor
"""A backup takes the seal of an earlier snapshot for that of a trim of 0.5.0, so a restore lacks records that the cluster had.

Steps, with default settings, on a cluster of $TWINLOG_0_5:
1. Take a backup with 0.5.0, and delete its cursor. With --first-run there is no backup yet.
2. Append three records, and run `scan --all --summary`, which seals the group. --control omits the scan.
3. Note a time 1 s later. After another second, trim the records, and append a further one.
4. Continue the backup with this release, and restore the noted time with it. With --first-run, step 3 commits a cursor instead of the trim.

Expected: the time is refused, or the restored group has the start offset 0 and no cursor. Duration: about 10 s.
"""

import sys
import time

from backup_support import BackupCluster, create_restore_target, restore_unless_refused
from command_support import run_twinlog
from support import IS_CONTROL, find_binary, get_unix_ms, log_pb2, report_result

IS_FIRST_RUN = "--first-run" in sys.argv
EXPECTED = "a refusal, or the start offset 0 and no cursor"

with BackupCluster(group_count=2, binary=find_binary("TWINLOG_0_5")) as source:
    url = source.directory / "backup"
    source.append_records(0, [{"value": b"first"}])
    if not IS_FIRST_RUN:
        source.run_command("cursor", "delete", source.run_backup_once(url)["cursor"], "--holding")
    end_offset = source.append_records(0, [{"value": b"payment"}] * 3).first_offset + 3
    time.sleep(0.1)
    if not IS_CONTROL:
        source.run_command("scan", "--all", "--summary")
    time.sleep(1)
    until_ms = get_unix_ms()
    time.sleep(1)
    if IS_FIRST_RUN:
        source.send_request("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=end_offset))
    else:
        source.trim_group(0, end_offset)
    source.append_records(0, [{"value": b"last"}])
    source.migrate_cluster()
    run_twinlog("backup", "run", "--once", "--to", url, cluster=source, check=True)

    with create_restore_target(2) as target:
        restore_unless_refused(target, url, until_ms, EXPECTED)
        reply = target.list_cursors(0)

names = [cursor.name for cursor in reply.cursors]
report_result(
    EXPECTED,
    f"the snapshot from 1 s before the change starts at offset {reply.start_offset}, and has the cursors {names}",
    reply.start_offset == 0 and not names,
)
