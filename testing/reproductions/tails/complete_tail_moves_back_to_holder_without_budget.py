# Covered by: complete_tail_does_not_return_to_a_holder_that_it_has_outgrown
"""Beside one dead node, a complete tail moves back to the holder that it has outgrown, which ends protection and snapshots.

Steps, on 4 nodes with 4 groups and default settings. Node 3 has a tmpfs of 1,000 MiB, and so under 100 MiB for tails:
1. Kill node 1. Append 130 MiB to a group of nodes 0 and 1 that has transfers. With --control, it has none.
2. The tail outgrows node 3, and node 2 gets all of it. Wait 25 s.
3. Append a record, and take a snapshot.

Expected: the reply has tail_protected, and the snapshot succeeds. Duration: about 55 s. Needs root or user namespaces.
"""

import os
import time

from ledger_support import create_transfer
from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, StorageCluster
from support import log_pb2, report_result, wait_until


def is_append_protected():
    request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=[{"value": b"probe"}])
    return cluster.call_with_retries("Append", request).tail_protected


enter_mount_namespace()
with StorageCluster(4) as cluster:
    for node_id in range(4):
        cluster.mount_tmpfs(node_id, 1000 if node_id == 3 else 3000)
    cluster.start_cluster(4)
    placements = cluster.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups
    pairs = [{placement.primary_node_id, placement.secondary_node_id} for placement in placements]
    group = pairs.index({0, 1})
    if not IS_CONTROL:
        credits = [(pairs.index({2, 3}), b"shop", 100)]
        cluster.call_with_retries("Append", create_transfer(b"order-1", group, b"bank", credits))
    time.sleep(2)  # The nodes connect to their holder candidates in the other rack.
    cluster.stop_process("node-1")
    for _ in range(260):
        cluster.append_records(group, [{"value": os.urandom(MIB // 2)}])
    assert wait_until(is_append_protected, 30), "node 2 has no complete tail after 30 s"
    time.sleep(25)
    is_protected = wait_until(is_append_protected, 10)
    has_snapshot = cluster.run_command("scan", "--all", "--summary", "--timeout", "10s").returncode == 0
    print(cluster.run_command("cluster", "status").stdout)

report_result(
    "tail_protected is True, and the snapshot succeeds",
    f"tail_protected is {is_protected}, and the snapshot {'succeeds' if has_snapshot else 'fails'}",
    is_protected and has_snapshot,
)
