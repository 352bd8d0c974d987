# Covered by: leader_whose_reads_fail_calls_hands_over
"""A leader whose data files take 8 s per read fails every payment that needs one, and keeps the leadership.

Steps, on 6 nodes with 6 groups. checkpoint_mb = 1 stands for a large group, and dead_node_timeout is 10 s:
1. Create 60,000 accounts in a group that node 4 leads, and restart that node, so that they are not cached.
2. Delay each operation on a data file of node 4 by 8 s. --control delays it by 30 s, which the peers treat as a failure.
3. For 60 s, send payments to old accounts, each with a timeout of 5 s.

Expected: the healthy replica takes over, so a payment succeeds. Duration: 80 s.
"""

import os
import time

from core_support import IS_CONTROL, create_stubs, find_group_led_by
from rollback_support import FaultCluster
from support import append_with_retries, create_payment, describe_error, grpc, log_pb2, report_result, wait_until

SLOW_NODE_ID, DELAY_MS, WAIT_S = 4, 30_000 if IS_CONTROL else 8000, 60

with FaultCluster(6, ["--set", "controller.dead_node_timeout=10s", "--set", "storage.checkpoint_mb=1"]) as cluster:
    cluster.start_cluster(6)
    stubs = create_stubs(cluster)
    group, _ = find_group_led_by(stubs[0], SLOW_NODE_ID)
    for batch_index in range(60):
        records = [{"key": b"account/%d" % (batch_index * 1000 + index), "value": b"100"} for index in range(1000)]
        append_with_retries(stubs, log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=records))
    time.sleep(3)
    cluster.stop_process(f"node-{SLOW_NODE_ID}")
    cluster.start_node(SLOW_NODE_ID)
    assert wait_until(
        lambda: append_with_retries(stubs, create_payment(group)).header.leader_node_id == SLOW_NODE_ID, 30
    ), f"node {SLOW_NODE_ID} does not lead group {group} after 30 s"
    cluster.set_faults(SLOW_NODE_ID, {"disk": {"data_file_delay_ms": DELAY_MS}})
    time.sleep(0.5)

    errors, reply, deadline = [], None, time.monotonic() + WAIT_S
    while reply is None and time.monotonic() < deadline:
        try:
            reply = stubs[0].Append(create_payment(group, key=b"account/%d" % (len(errors) * 997)), timeout=5)
        except grpc.RpcError as error:
            errors.append(describe_error(error))
            time.sleep(0.5)
    print(*errors[-1:], cluster.run_command("cluster", "status").stdout, sep="\n")

outcome = f"node {reply.header.leader_node_id} then acknowledges one" if reply else f"none succeeds in {WAIT_S} s"
report_result("a payment succeeds", f"{len(errors)} payments fail, and {outcome}", reply is not None)
