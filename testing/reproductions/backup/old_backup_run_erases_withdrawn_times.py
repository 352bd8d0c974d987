# Covered by: backup_follows_the_format_version_and_keeps_out_release_0_5
"""One `backup run` of 0.5.0, as after a step back, makes a backup offer the times that this release has withdrawn.

Steps, on a cluster of $TWINLOG_0_5 with default settings:
1. Append a record, and note a time 1 s later. After another second, commit the cursor `billing`, and append a record.
2. Take a backup with this release, which withdraws the noted time, because the commit has no logical time.
3. Append a record, and continue the backup with 0.5.0. With --control, this release continues it.
4. Append a record, continue the backup with this release, and restore the noted time with it.

Expected: the time is refused, or the restored group has no cursor. Duration: about 10 s.
"""

import time

from backup_support import BackupCluster, create_restore_target, list_restorable_times, restore_unless_refused
from command_support import run_twinlog
from support import IS_CONTROL, find_binary, get_unix_ms, log_pb2, report_result

EXPECTED = "a refusal, or no cursor"


def continue_backup(cluster, url, uses_old_release=False):
    cluster.append_records(0, [{"value": b"payment"}])
    arguments = ["backup", "run", "--once", "--to", url]
    if uses_old_release:
        cluster.run_command(*arguments, check=False)
    else:
        run_twinlog(*arguments, cluster=cluster, check=True)


with BackupCluster(binary=find_binary("TWINLOG_0_5")) as source:
    url = source.directory / "backup"
    source.append_records(0, [{"value": b"payment"}])
    time.sleep(1)
    until_ms = get_unix_ms()
    time.sleep(1)
    source.send_request("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=1, generation=1))
    continue_backup(source, url)
    assert not any(start <= until_ms <= end for start, end in list_restorable_times(url)), "the time is not withdrawn"
    continue_backup(source, url, uses_old_release=not IS_CONTROL)
    continue_backup(source, url)

    with create_restore_target(1) as target:
        restore_unless_refused(target, url, until_ms, EXPECTED)
        names = [cursor.name for cursor in target.list_cursors(0).cursors]

report_result(EXPECTED, f"the snapshot from 1 s before the commit has the cursors {names}", not names)
