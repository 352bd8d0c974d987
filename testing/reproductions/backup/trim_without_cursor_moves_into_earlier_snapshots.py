# Covered by: snapshot_excludes_a_later_command_of_a_group_without_a_cursor
"""After `cursor delete --holding` and a trim, the backup offers earlier snapshots that already have that trim.

1. Append 20 records with `expires`, back up, and delete the backup's cursor as the manual describes.
2. Note the time. 2 s later, trim 15 records. Back up again.
3. Restore the noted time.

Expected: the restored group has all 20 records and keys, or the restore rejects the time. --control keeps the cursor.
"""

import sys
import time

from backup_support import BackupCluster, create_restore_target
from support import get_unix_ms, log_pb2, report_result

KEYS = [b"order/%d" % index for index in range(20)]


def describe_group(cluster):
    reply = cluster.send_request("Get", log_pb2.GetRequest(group=0, keys=KEYS))
    key_count = sum(result.HasField("record") for result in reply.results)
    return f"start_offset={cluster.list_cursors(0).start_offset}, {key_count} keys"


with BackupCluster() as source, create_restore_target(1) as target:
    url = source.directory / "backup"
    for key in KEYS:
        source.append_records(0, [log_pb2.NewRecord(key=key, value=b"open", expires=True)])
    cursor_name = source.run_backup_once(url)["cursor"]
    if "--control" not in sys.argv:
        source.run_command("cursor", "delete", cursor_name, "--holding")
    time.sleep(1)
    snapshot_time, expected = get_unix_ms(), describe_group(source)
    time.sleep(2)
    source.trim_group(0, 15)
    source.run_backup_once(url)
    result = target.restore_backup(url, "--until", snapshot_time, check=False)
    is_rejected = "has no snapshot at" in result.stderr
    assert is_rejected or result.returncode == 0, f"the restore failed: {result.stderr}"
    got = "the restore rejects the time" if is_rejected else describe_group(target)
    report_result(expected, got, is_rejected or got == expected)
