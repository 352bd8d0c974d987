# Covered by: stopped_consumer_costs_the_follower_one_step_and_its_cursor_is_named_on_a_full_disk
"""The holding cursor of a stopped backup fills both disks. Every message must name it, and its deletion must end the outage.

Steps, on 2 nodes with 1 group, a retention size of 8 MB and a tmpfs of 160 MiB each:
1. Run `backup run --once`, and append until the group has answered DISK_FULL for 8 s.
2. Delete the cursor. --control runs the backup again instead.
3. Append a record with two copies, back up, and restore into a new cluster.

Expected: the backup, the error and the status name the cursor, and the restored cluster has the last record.
Duration: about 40 s. Needs root or user namespaces.
"""

import os
import re

from backup_support import BackupCluster
from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import StorageCluster
from support import decode_error, grpc, log_pb2, report_result, wait_until


def get_append_error(key, value, min_copies):
    request = log_pb2.AppendRequest(group=0, min_copies=min_copies, records=[{"key": key, "value": value}])
    try:
        cluster.call_with_retries("Append", request, 10)
    except grpc.RpcError as error:
        return decode_error(error).message
    return None


def run_backup():
    result = cluster.run_command("backup", "run", "--once", "--to", url)
    assert result.returncode == 0, f"the backup failed: {result.stderr}"
    return result.stdout


enter_mount_namespace()
with StorageCluster(2, ["storage.checkpoint_mb=4", "storage.min_free_disk_mb=32"]) as cluster:
    for node_id in range(2):
        cluster.mount_tmpfs(node_id, 160)
    cluster.start_cluster(1, ["--retention-size", "8MB"])
    url = cluster.directory / "backup"
    assert not get_append_error(b"first", b"1", 2)
    command = re.search("twinlog (cursor delete backup-\\S+ --holding)", run_backup())[1]
    while wait_until(lambda: not get_append_error(b"", os.urandom(500_000), 1), 8, 1):
        pass
    message = get_append_error(b"", b"", 1)
    status = cluster.run_command("cluster", "status").stdout
    print(message, status, sep="\n")
    if IS_CONTROL:
        run_backup()
    else:
        cluster.run_command(*command.split()).check_returncode()
    list_request = log_pb2.ListCursorsRequest(group=0)
    assert wait_until(lambda: cluster.call_with_retries("ListCursors", list_request).start_offset > 1, 20), "no trim"
    has_recovered = wait_until(lambda: not get_append_error(b"last", b"2", 2), 40, 1)
    print(run_backup())
    with BackupCluster(up_flags=["--for-restore", "--retention-bytes", 8_000_000]) as target:
        target.restore_backup(url)
        records = target.send_request("Get", log_pb2.GetRequest(group=0, keys=[b"first", b"last"]))
        values = [result.record.value for result in records.results]

is_named = command in message and command in status
report_result(
    "the error and the status name the cursor, appends succeed again, and the restore has both keys",
    f"is_named={is_named}, has_recovered={bool(has_recovered)}, restored values {values}",
    is_named and has_recovered and values == [b"1", b"2"],
)
