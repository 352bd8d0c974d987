# Covered by: survivor_that_restarts_during_its_repair_counts_no_second_copy
"""A recovery keeps every entry of a paired epoch that it takes from a tail in memory, whatever the memory budget is.

Steps, on 4 nodes with one group and memory_budget_mb = 128:
1. Append 300 MB with two copies.
2. Replace the disk of the peer. transfer_mb_per_s = 1 stands for the rebuild of a large group. Kill the peer.
   Node 0 copies its whole log to the holder, and reports it as protected. --control instead kills the peer before
   step 1, and keeps its disk.
3. The disk of node 0 fails. Start the peer, and recover the group on it.

Expected: the peer's resident memory stays below three times the budget. Duration: about 40 s.
"""

import os
import re
import shutil
import time
from pathlib import Path

from rollback_support import IS_CONTROL, FaultCluster
from support import (
    admin_pb2,
    admin_pb2_grpc,
    append_with_retries,
    create_channel,
    create_stub,
    log_pb2,
    report_result,
    wait_until,
)

BUDGET_MB, APPEND_COUNT, VALUE_BYTES = 128, 300, 1_000_000


def get_leader_replica(cluster):
    stub = admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[0]))
    return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10).replicas[0]


def destroy_disk(cluster, node_id):
    cluster.stop_process(f"node-{node_id}", delete_marker=True)
    shutil.rmtree(cluster.directory / f"node-{node_id}")


def get_peak_rss_mib(cluster, node_id):
    status = Path(f"/proc/{cluster.processes[f'node-{node_id}'].pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


with FaultCluster(4, ["--set", f"storage.memory_budget_mb={BUDGET_MB}"]) as cluster:
    cluster.start_led_by_node_0()
    peer_id = max(get_leader_replica(cluster).pair_node_ids)
    if IS_CONTROL:
        cluster.stop_process(f"node-{peer_id}")
    stubs, records = [create_stub(cluster.endpoints[0])], [{"value": os.urandom(VALUE_BYTES)}]
    for _ in range(APPEND_COUNT):
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=records))
    if not IS_CONTROL:
        assert cluster.wait_until_paired(60), "the group is not paired after 60 s"
        destroy_disk(cluster, peer_id)
        cluster.start_node(peer_id, "--set", "storage.transfer_mb_per_s=1")
        time.sleep(2)
        cluster.stop_process(f"node-{peer_id}")
    cluster.append_payment(0, 1)
    assert wait_until(lambda: get_leader_replica(cluster).tail_protected, 60), (
        "the group has no complete tail after 60 s"
    )

    destroy_disk(cluster, 0)
    cluster.start_node(0)
    cluster.start_node(peer_id)
    time.sleep(3)
    cluster.run_cluster_command("recover", "--group", 0, "--keep-node", peer_id, "--accept-data-loss")
    peak_mib, state = get_peak_rss_mib(cluster, peer_id), cluster.read_balance(peer_id)

report_result(
    f"a peak of at most {3 * BUDGET_MB} MiB with memory_budget_mb = {BUDGET_MB}",
    f"a peak of {peak_mib} MiB for a tail of {APPEND_COUNT * VALUE_BYTES // 10**6} MB; (generation, balance) = {state}",
    peak_mib <= 3 * BUDGET_MB,
)
