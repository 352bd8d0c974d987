# Covered by: incomplete_tail_returns_to_its_former_holder_in_the_other_rack
"""Beside a dead node, a short rack cut stops a group's credits, although its former holder has the tail and the space.

Steps, on 4 nodes with 4 groups and default settings. Node 2 has a tmpfs of 400 MiB, and so 40 MiB for tails:
1. Kill node 1. Append 60 MiB to a group of nodes 0 and 1 that has transfers. Its tail is on node 3, and credits flow.
2. Cut the racks for 5 s, so that node 2 becomes the holder. With --control, node 2 has 2,000 MiB like the others.
3. Heal the cut, and pay.

Expected: the tail returns to node 3, and the credit is APPLIED within 30 s. Duration: about 55 s. Needs root or user namespaces.
"""

import os
import time

from ledger_support import create_transfer
from rollback_support import IS_CONTROL, create_cut_rule, enter_mount_namespace
from storage_support import MIB, StorageCluster
from support import log_pb2, report_result, wait_until


def is_credit_applied(idempotency_key):
    request = create_transfer(idempotency_key, source_group, b"bank", [(destination_group, b"shop", 100)])
    request.credit_wait_ms = 1000
    return cluster.call_with_retries("Append", request).credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


def set_rack_cut(is_cut):
    for node_id in (0, 2, 3):
        other_ids = range(1 - node_id % 2, 4, 2)
        remotes = [cluster.get_peer_address(other) for other in other_ids]
        remotes += [cluster.endpoints[other] for other in other_ids]
        cluster.set_faults(node_id, {"links": [create_cut_rule(remotes)] if is_cut else []})


enter_mount_namespace()
with StorageCluster(4) as cluster:
    for node_id in range(4):
        cluster.mount_tmpfs(node_id, 400 if node_id == 2 and not IS_CONTROL else 2000)
    cluster.start_cluster(4)
    placements = cluster.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups
    pairs = [{placement.primary_node_id, placement.secondary_node_id} for placement in placements]
    source_group, destination_group = pairs.index({0, 1}), pairs.index({2, 3})
    assert wait_until(lambda: is_credit_applied(b"order-1"), 20), "the first credit is not applied"
    time.sleep(2)  # The nodes connect to their holder candidates in the other rack.
    cluster.stop_process("node-1")
    for _ in range(120):
        cluster.append_records(source_group, [{"value": os.urandom(MIB // 2)}])
    assert wait_until(lambda: is_credit_applied(b"order-2"), 20), "the credit beside node 1 is not applied"
    set_rack_cut(True)
    cluster.append_records(source_group, [{"value": b"in the cut"}])
    time.sleep(5)
    set_rack_cut(False)
    time.sleep(3)
    is_applied = wait_until(lambda: is_credit_applied(b"order-3"), 30)
    print(cluster.run_command("cluster", "status").stdout)
    metrics = cluster.get_metrics(3)

report_result(
    "the credit is applied",
    f"the credit is {'applied' if is_applied else 'pending after 30 s'}; node 3 uses "
    f"{metrics['held_tail_bytes'] / MIB:.0f} of {metrics['held_tail_budget_bytes'] / MIB:.0f} MiB for tails",
    is_applied,
)
