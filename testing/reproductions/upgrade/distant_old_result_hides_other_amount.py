# Covered by: repeat_counts_as_the_same_request_only_if_its_amount_was_compared
"""After an upgrade from format version 1, another amount under a used sequence is reported as applied, with no trim.

Steps:
1. Start 2 nodes of release 0.1.0 with 1 group. Append 20,000 other records, or 1,000 with --control.
2. A producer adds 100 with sequence 1.
3. Stop every process, run `migrate`, start the current release, and run `finalize-upgrade`.
4. The producer adds 999 with sequence 1.

Expected: an error, such as IDEMPOTENCY_MISMATCH.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import TWINLOG, append_with_retries, create_stub, describe_error, find_binary, grpc, log_pb2, report_result


def add_with_sequence_1(cluster, delta):
    request = log_pb2.AppendRequest(
        group=0, producer_id="billing", sequence=1, records=[{"key": b"alice", "add": {"delta": delta}}]
    )
    return append_with_retries([create_stub(cluster.endpoints[0])], request)


with FaultCluster(binary=find_binary("TWINLOG_0_1")) as cluster:
    cluster.start_led_by_node_0()
    for _ in range(1 if IS_CONTROL else 20):
        other_request = log_pb2.AppendRequest(group=0, records=[{"key": b"bob", "value": b"1"}] * 1000)
        append_with_retries([create_stub(cluster.endpoints[0])], other_request)
    add_with_sequence_1(cluster, 100)
    with cluster.pause_processes(*cluster.processes):
        for name in list(cluster.processes):
            cluster.stop_process(name)
    cluster.binary = TWINLOG
    for index in range(3):
        cluster.start_witness(index)
    for node_id in range(2):
        cluster.run_command("migrate", "--data-dir", cluster.directory / f"node-{node_id}").check_returncode()
        cluster.start_node(node_id)
    cluster.wait_until_leading(0)
    cluster.run_cluster_command("finalize-upgrade")
    time.sleep(2)
    try:
        reply = add_with_sequence_1(cluster, 999)
        outcome = f"success, balance {reply.balances[0]}, deduplicated {reply.deduplicated}"
    except grpc.RpcError as error:
        outcome = describe_error(error)
        assert "IDEMPOTENCY_MISMATCH" in outcome, outcome

report_result("an error", outcome, not outcome.startswith("success"))
