# Expected failure: a race. The small disk can lack the space for the last records, or the steps stall.
# Covered by: quiet_groups_of_a_full_follower_do_not_stop_the_steps
"""A group with few writes stops every cursor `credits-repair`, and so the catch-up in steps, once its follower is full.

Steps, on 4 nodes with 8 groups and a retention size of 2 MB. Node 1 has a tmpfs of 80 MiB:
1. Kill node 1. Pay 1 from each group to each of its groups, so that the leaders create `credits-repair`.
2. Append 100 MB to each of two groups of node 1. Its other two groups are quiet.
3. Start node 1. Append one byte to each quiet group every 2 s. --control omits those appends.

Expected: the busy groups are trimmed at least every 40 s, until all groups are paired. Duration: about 100 s.
Needs root or user namespaces.
"""

import os
import time

from ledger_support import create_transfer
from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import StorageCluster
from support import log_pb2, report_result

GROUPS = range(8)
STALL_TIMEOUT_S = 40


def pay_over_each_channel(prefix):
    for source in GROUPS:
        for destination in busy_groups + quiet_groups:
            request = create_transfer(b"%s/%d" % (prefix, destination), source, b"bank", [(destination, b"shop", 1)])
            request.credit_wait_ms = 3000
            cluster.call_with_retries("Append", request)


def list_start_offsets():
    return [cluster.call_with_retries("Scan", log_pb2.ScanRequest(group=group)).start_offset for group in busy_groups]


enter_mount_namespace()
with StorageCluster(4, ["storage.checkpoint_mb=16", "storage.min_free_disk_mb=32"]) as cluster:
    for node_id, size_mib in enumerate((900, 80, 900, 900)):
        cluster.mount_tmpfs(node_id, size_mib)
    cluster.start_cluster(len(GROUPS), ["--retention-size", "2MB"])
    placements = cluster.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups
    own_groups = [
        group for group in GROUPS if 1 in (placements[group].primary_node_id, placements[group].secondary_node_id)
    ]
    busy_groups, quiet_groups = own_groups[::2], own_groups[1::2]
    pay_over_each_channel(b"before")
    cluster.stop_process("node-1")
    time.sleep(4)
    pay_over_each_channel(b"outage")
    for _ in range(200):
        for group in busy_groups:
            cluster.append_records(group, [{"value": os.urandom(500_000)}])
    cluster.start_node(1)
    start_offsets, deadline = list_start_offsets(), time.monotonic() + STALL_TIMEOUT_S
    while not (is_paired := cluster.wait_until_paired(2)) and time.monotonic() < deadline:
        for group in [] if IS_CONTROL else quiet_groups:
            cluster.append_records(group, [{"value": b"x"}])
        if (new_offsets := list_start_offsets()) != start_offsets:
            start_offsets, deadline = new_offsets, time.monotonic() + STALL_TIMEOUT_S
            print(f"the busy groups start at the offsets {start_offsets}")
    print(cluster.run_command("cluster", "status").stdout, end="")

report_result(
    f"all groups are paired, and no step takes {STALL_TIMEOUT_S} s",
    f"is_paired={is_paired}; the busy groups start at the offsets {start_offsets} of over 200",
    is_paired,
)
