# Covered by: steps_advance_the_cursors_inside_a_segment
"""With 12 groups per node, the catch-up in steps fills the returned disks before any `credits-repair` can advance.

Steps, on 4 nodes with 24 groups. Each node of rack-b has a tmpfs of 110 MiB:
1. Kill rack-b. Pay 1 from each group to the next, so that the leaders create `credits-repair`. --control omits the payments.
2. Append 9 MB to each group. Start rack-b. No client writes from here on.
3. Every 2 s, trim each group up to its cursor, or else to its end.

Expected: a group is trimmed at least every 40 s, until all are paired.
Duration: about 90 s. Needs root or user namespaces.
"""

import os
import time

from ledger_support import create_transfer
from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import StorageCluster
from support import log_pb2, report_result

GROUPS = range(24)
STALL_TIMEOUT_S = 40


def pay_to_next_groups(prefix):
    for source in GROUPS:
        request = create_transfer(prefix, source, b"bank", [((source + 1) % len(GROUPS), b"shop", 1)])
        request.credit_wait_ms = 3000
        cluster.call_with_retries("Append", request)


def trim_to_cursors():
    """Returns the new start offset of each group."""
    offsets = []
    for group in GROUPS:
        reply = cluster.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=group))
        offsets.append(min((cursor.offset for cursor in reply.cursors), default=reply.end_offset))
        cluster.trim_log(group, offsets[-1])
    return offsets


enter_mount_namespace()
with StorageCluster(4, ["storage.checkpoint_mb=2", "storage.min_free_disk_mb=32"]) as cluster:
    for node_id, size_mib in enumerate((900, 110, 900, 110)):
        cluster.mount_tmpfs(node_id, size_mib)
    cluster.start_cluster(len(GROUPS))
    pay_to_next_groups(b"before")
    time.sleep(3)
    for name in ("node-1", "node-3"):
        cluster.stop_process(name)
    time.sleep(4)
    if not IS_CONTROL:
        pay_to_next_groups(b"outage")
    for _ in range(90):
        for group in GROUPS:
            cluster.append_records(group, [{"value": os.urandom(100_000)}])
    time.sleep(10)
    for node_id in (1, 3):
        cluster.start_node(node_id)
    start_offsets, deadline = trim_to_cursors(), time.monotonic() + STALL_TIMEOUT_S
    while not (is_paired := cluster.wait_until_paired(2)) and time.monotonic() < deadline:
        if (new_offsets := trim_to_cursors()) != start_offsets:
            start_offsets, deadline = new_offsets, time.monotonic() + STALL_TIMEOUT_S
    replies = [cluster.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=group)) for group in GROUPS]
    print(f"two_copy_offset of each group: {[reply.two_copy_offset for reply in replies]}")
    print(cluster.run_command("cluster", "status").stdout, end="")

report_result(
    f"all groups are paired, and no step takes {STALL_TIMEOUT_S} s",
    f"is_paired={is_paired}; the start offsets are {start_offsets}",
    is_paired,
)
