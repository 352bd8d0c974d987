# Covered by: idle_survivor_logs_a_step_for_its_rebooted_peer
"""An idle survivor does not log a step of the clocks, so after a restart of its process the step counts as the age of a hold.

Steps, on 4 nodes with 8 groups and default settings. No machine reboots:
1. All clocks are 1 hour behind. Open a hold with a timeout of 10 minutes.
2. Kill the follower. The leader continues with a holder, and gets no write.
3. Correct all clocks, unless --control is set. Wait for 12 s, which is over two maintenance intervals.
4. Restart the leader's process, and capture the hold.

Expected: the capture succeeds. Duration: about 30 s.
"""

import time

from support import (
    IS_CONTROL,
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
)

with ProcessCluster(4) as cluster:
    names = [f"node-{node_id}" for node_id in range(4)]
    for name in names:
        (cluster.directory / f"{name}.clock").write_bytes(bytes(8))
        cluster.set_clock_offset(name, -3600)
    cluster.start_cluster(8)
    stubs = [create_stub(address) for address in cluster.endpoints]
    append_with_retries(stubs, create_payment(0, delta=100))
    transfer = {"payer": {"key": b"alice"}, "new_hold": {"id": b"order-1", "amount": 60, "timeout_ms": 600_000}}
    reply = append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=b"reserve", transfer=transfer))
    start_time, leader_id = time.monotonic(), reply.header.leader_node_id
    placement = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups[0]
    time.sleep(6)
    cluster.stop_process(names[placement.primary_node_id + placement.secondary_node_id - leader_id])
    time.sleep(3)
    for name in () if IS_CONTROL else names:
        cluster.set_clock_offset(name, 0)
    time.sleep(12)
    cluster.stop_process(names[leader_id])
    cluster.start_node(leader_id)
    time.sleep(4)
    transfer = {"hold_id": b"order-1", "credits": [{"group": 0, "key": b"shop", "amount": 60}]}
    try:
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=b"capture", transfer=transfer))
        outcome = "succeeds"
    except grpc.RpcError as error:
        outcome = f"fails with {get_error_name(error)}"
    age_s = time.monotonic() - start_time

report_result(
    "the capture succeeds", f"{age_s:.0f} s into a timeout of 600 s, the capture {outcome}", outcome == "succeeds"
)
