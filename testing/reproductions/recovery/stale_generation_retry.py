"""An ordinary failover fails a payment with GENERATION_MISMATCH if its group had a forced recovery earlier.

Steps:
1. Start 4 nodes with 16 groups. Restart both replicas of group 0 with --old-disk, force a recovery, and wait until it is paired.
2. Through a node without a replica of group 0, send a payment to another group of the same leader.
3. Pause that leader. Through the same node, send a payment with an idempotency key and generation = 0 to group 0, with the
   retry loop of docs/reference/api.md.

With --control, there is no restart and no recovery.
Expected: the payment succeeds with the balance 100, because generation = 0 means any generation.
Duration: about 30 s.
"""

import signal
import time

from support import (
    IS_CONTROL,
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    describe_error,
    grpc,
    log_pb2,
    report_result,
)

with ProcessCluster() as cluster:
    cluster.start_cluster(16)
    placements = create_stub(cluster.endpoints[0]).GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    leader_id = placements[0].primary_node_id
    replica_ids = (leader_id, placements[0].secondary_node_id)
    forwarder_id = next(node_id for node_id in range(4) if node_id not in replica_ids)
    other_group = next(
        group for group, placement in enumerate(placements) if group > 0 and placement.primary_node_id == leader_id
    )
    if not IS_CONTROL:
        for node_id in replica_ids:
            cluster.processes[f"node-{node_id}"].send_signal(signal.SIGSTOP)
        for node_id in replica_ids:
            cluster.stop_process(f"node-{node_id}")
        for node_id in replica_ids:
            cluster.start_node(node_id, "--old-disk")
        time.sleep(6)
        result = cluster.run_command(
            "cluster", "recover", "--all-unavailable", "--keep-node", leader_id, "--accept-data-loss"
        )
        assert result.returncode == 0, result.stderr
        assert cluster.wait_until_paired(30), "the cluster is not paired 30 s after the forced recovery"
    time.sleep(22)
    stub = create_stub(cluster.endpoints[forwarder_id])
    stub.Append(create_payment(other_group, b"order-17", delta=100), timeout=5)
    cluster.processes[f"node-{leader_id}"].send_signal(signal.SIGSTOP)
    try:
        reply = append_with_retries(
            [stub], create_payment(0, b"order-17", delta=100), timeout_s=15, attempt_timeout_s=5
        )
        got = f"balance {reply.balances[0]}"
    except grpc.RpcError as error:
        got = describe_error(error)

report_result("balance 100", got, got == "balance 100")
