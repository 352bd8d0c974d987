# Covered by: follower_catches_up_in_steps_beside_a_holding_cursor_that_needs_two_copies
"""A follower with a smaller disk and a running two-copy consumer with a holding cursor wait for each other permanently.

Steps, on 2 nodes with 1 group and a retention size of 8 MB. The disks are tmpfs of 400 and 120 MiB:
1. A consumer commits its holding cursor at `two_copy_offset` five times per second. With --control, the cursor is plain.
2. Kill node 1, and append 120 MB. Start node 1.

Expected: the group is paired within 45 s. Duration: about 60 s. Needs root or user namespaces.
"""

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import StorageCluster
from support import log_pb2, report_result, wait_until

APPEND_COUNT = 240


def commit_cursor():
    """Commits the cursor at two_copy_offset, and returns that offset."""
    offset = cluster.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=0)).two_copy_offset
    request = log_pb2.CommitCursorRequest(group=0, name="archive", offset=offset, holding=not IS_CONTROL)
    return cluster.call_with_retries("CommitCursor", request).offset


enter_mount_namespace()
with StorageCluster(2, ["storage.checkpoint_mb=2", "storage.min_free_disk_mb=32"]) as cluster:
    cluster.mount_tmpfs(0, 400)
    cluster.mount_tmpfs(1, 120)
    cluster.start_cluster(1, ["--retention-size", "8MB"])
    commit_cursor()
    cluster.stop_process("node-1")
    for _ in range(APPEND_COUNT):
        cluster.append_records(0, [{"value": bytes(500_000)}])
    cluster.start_node(1)
    wait_until(lambda: commit_cursor() == APPEND_COUNT, 45)
    offset, is_paired = commit_cursor(), cluster.wait_until_paired(3)
    free_mib = cluster.get_free_bytes(1) >> 20
    print(cluster.run_command("cluster", "status").stdout, end="")

report_result(
    "the group is paired",
    f"is_paired={is_paired}, the cursor is at offset {offset} of {APPEND_COUNT}, and node 1 has {free_mib} MiB free",
    is_paired,
)
