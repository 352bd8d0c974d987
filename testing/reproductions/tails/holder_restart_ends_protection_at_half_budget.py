# Covered by: restarted_holder_gets_only_the_entries_that_it_has_missed
"""After a restart of a holder, a backfill copies its whole tail again. Above half of the budget, that never completes.

The script runs in its own mount namespace, so it needs root or user namespaces.

Steps, on 4 nodes with 2 groups and default settings. Node 2 has a tmpfs of 2,000 MiB, so its tails have 200 MiB.
1. Kill nodes 1 and 3, so that node 2 is the only holder. Append 110 MB to the group of node 1,
   which node 0 now leads alone. --control appends 40 MB.
2. Restart node 2, the holder, while the group takes payments.
3. Send transfers from that group to the other one for 40 s.

Expected: the replies say tail_protected again, and the credits are applied, because the outage's writes take about
half of the budget. Duration: about 60 s.
"""

import os

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, DiskCluster
from support import log_pb2, report_result, wait_until


def append_request(cluster, group, **fields):
    request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), **fields)
    return cluster.call_with_retries("Append", request, node_ids=[0])


def is_transfer_applied(cluster, group):
    transfer = {
        "payer": {"key": b"alice", "minimum": -(2**63)},
        "credits": [{"group": 1 - group, "key": b"bob", "amount": 1}],
    }
    reply = append_request(cluster, group, transfer=transfer, credit_wait_ms=1000)
    return reply.tail_protected and reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


enter_mount_namespace()
with DiskCluster(4) as cluster:
    cluster.mount_tmpfs("node-2", 2000)
    cluster.start_cluster(2)
    group = next(group for group, node_ids in enumerate(cluster.list_placements()) if 0 in node_ids)
    cluster.stop_process("node-1")
    cluster.stop_process("node-3")
    assert cluster.list_placements()[group] == (0, 1), f"group {group} is not on nodes 0 and 1"
    assert wait_until(lambda: is_transfer_applied(cluster, group), 20), "no credit is applied 20 s after the kill"
    for _ in range(40 if IS_CONTROL else 110):
        append_request(cluster, group, records=[{"value": os.urandom(10**6)}])
    assert wait_until(lambda: is_transfer_applied(cluster, group), 20), "no credit is applied before the restart"

    cluster.processes["node-2"].terminate()
    cluster.processes["node-2"].wait()
    append_request(cluster, group, records=[{"value": b"during the restart"}])
    cluster.start_node(2)
    is_applied = wait_until(lambda: is_transfer_applied(cluster, group), 40)
    metrics = cluster.get_metrics(2)
    cluster.run_cluster_command("status", check=False)

report_result(
    "replies are tail_protected, and credits are applied within 40 s",
    f"applied: {is_applied}; the tails take {metrics['held_tail_bytes'] // MIB:.0f} of "
    f"{metrics['held_tail_budget_bytes'] // MIB:.0f} MiB, after {metrics['tail_trims_total']:.0f} trims",
    is_applied,
)
