# Covered by: shortage_ends_without_a_further_offer_once_the_snapshot_would_fit
"""A node that has refused a snapshot counts as short of space until the next offer, so its budget for tails stays 0.

The script runs in its own mount namespace, so it needs root or user namespaces.

Steps, on 4 nodes with 8 groups and default settings. Node 1 has a tmpfs of 2,000 MiB.
1. Another program leaves 100 MiB of that disk free. --control kills node 1 instead.
2. Append 80 MB to a group of nodes 0 and 1, so that node 0 commits alone and offers a snapshot.
3. Kill node 0. Delete the other program's file, or start node 1.
4. Node 3 now leads a group of nodes 0 and 3 alone, with node 1 as its holder. Send transfers from it for 30 s.

Expected: the replies say tail_protected, and the credits are applied. Duration: about 50 s.
"""

import os
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, DiskCluster
from support import log_pb2, report_result, wait_until


def append_request(cluster, node_id, group, **fields):
    request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), **fields)
    return cluster.call_with_retries("Append", request, node_ids=[node_id])


def is_transfer_applied(cluster, source_group, destination_group):
    credit = {"group": destination_group, "key": b"bob", "amount": 1}
    transfer = {"payer": {"key": b"alice", "minimum": -(2**63)}, "credits": [credit]}
    reply = append_request(cluster, 3, source_group, transfer=transfer, credit_wait_ms=1000)
    return reply.tail_protected and reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


enter_mount_namespace()
with DiskCluster(4) as cluster:
    cluster.mount_tmpfs("node-1", 2000)
    cluster.start_cluster(8)
    groups = {tuple(sorted(node_ids)): group for group, node_ids in enumerate(cluster.list_placements())}
    cluster.stop_process("node-1") if IS_CONTROL else cluster.fill_disk("node-1", 100 * MIB)
    time.sleep(2)
    for _ in range(80):
        append_request(cluster, 0, groups[0, 1], records=[{"value": os.urandom(10**6)}])
    has_refused = IS_CONTROL or wait_until(lambda: "no space for its snapshot" in cluster.read_log("node-1"), 20)
    assert has_refused, "node 1 has refused no snapshot after 20 s"

    cluster.stop_process("node-0")
    cluster.start_node(1) if IS_CONTROL else cluster.delete_filler("node-1")
    time.sleep(3)
    is_applied = wait_until(lambda: is_transfer_applied(cluster, groups[0, 3], groups[2, 3]), 30)
    budget_mib, free_mib = (
        cluster.get_metrics(1)["held_tail_budget_bytes"] // MIB,
        cluster.get_free_bytes("node-1") // MIB,
    )
    print(cluster.run_command("cluster", "status").stdout)

report_result(
    "replies are tail_protected, and credits are applied within 30 s",
    f"applied: {is_applied}; node 1 has {free_mib} MiB free, and a budget of {budget_mib:.0f} MiB for tails",
    is_applied,
)
