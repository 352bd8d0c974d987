# Covered by: entries_in_memory_count_once_for_all_copies_of_a_tail
"""Beside a dead node, one restart of the holder in the other rack ends the protection of a tail of over half the budget.

The script runs in its own mount namespace, so it needs root or user namespaces.

Steps, on 4 nodes with 2 groups and default settings. The nodes 2 and 3 have a tmpfs of 1,000 MiB, and so a budget of 75 to 99 MiB.
1. Make a transfer, and kill node 1. Append 50 MB to group 0, whose tail is on node 3. --control appends 20 MB.
2. Kill node 3, and start it after 0.5 s. The tail moves to node 2, and then back to node 3.
3. Repeat step 2 up to five times, because it is a race. Each time, wait until node 2 has deleted its tail.

Expected: within 60 s of each restart, a transfer is tail_protected and its credit is applied. Duration: up to 150 s.
"""

import os
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, DiskCluster
from support import log_pb2, report_result, wait_until


def append_request(cluster, **fields):
    request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), **fields)
    return cluster.call_with_retries("Append", request, node_ids=[0])


def is_transfer_applied(cluster):
    transfer = {"payer": {"key": b"alice", "minimum": -(2**63)}, "credits": [{"group": 1, "key": b"bob", "amount": 1}]}
    reply = append_request(cluster, transfer=transfer, credit_wait_ms=300)
    return reply.tail_protected and reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


def is_protected_by_node_3(cluster):
    groups = cluster.get_status()["single_copy_groups"]
    has_moved = any((entry["group"], entry["holder_node_id"]) == (0, 3) for entry in groups)
    return is_transfer_applied(cluster) and has_moved and cluster.get_metrics(2)["held_tail_bytes"] < MIB


enter_mount_namespace()
with DiskCluster(4) as cluster:
    for name in ("node-2", "node-3"):
        cluster.mount_tmpfs(name, 1000)
    cluster.start_cluster(2)
    assert cluster.list_placements()[0] == (0, 1), "group 0 is not on the nodes 0 and 1"
    is_transfer_applied(cluster)
    time.sleep(2)
    cluster.stop_process("node-1")
    assert wait_until(lambda: is_protected_by_node_3(cluster), 20), "node 3 has no tail 20 s after the kill"
    for _ in range(20 if IS_CONTROL else 50):
        append_request(cluster, records=[{"value": os.urandom(10**6)}])
    assert wait_until(lambda: is_protected_by_node_3(cluster), 20), "node 3 has no tail before its restart"
    restart_count, is_protected = 0, True
    while is_protected and restart_count < 6:
        cluster.stop_process("node-3")
        append_request(cluster, records=[{"value": b"during the restart"}])
        time.sleep(0.5)
        cluster.start_node(3)
        restart_count += 1
        wait_until(lambda: is_protected_by_node_3(cluster), 60)
        is_protected = is_transfer_applied(cluster)
    metrics = [cluster.get_metrics(node_id) for node_id in (2, 3)]
    cluster.run_cluster_command("status", check=False)

usage = [
    f"{it['held_tail_bytes'] // MIB:.0f} of {it['held_tail_budget_bytes'] // MIB:.0f} MiB after {it['tail_trims_total']:.0f} trims"
    for it in metrics
]
report_result(
    "a transfer is tail_protected and applied after each restart",
    f"is_protected={is_protected} after {restart_count} restarts; the nodes 2 and 3 hold {usage}",
    is_protected,
)
