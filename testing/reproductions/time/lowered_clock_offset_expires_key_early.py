# Covered by: timestamps_keep_the_error_of_the_setting_that_confirmed_them
"""After `shard.max_clock_offset` is lowered, an idempotency key expires before its window ends, and a retry pays twice.

Steps, on 2 nodes with 1 group and an idempotency window of 10 minutes:
1. Start both nodes with `shard.max_clock_offset=20min`. The leader's wall clock is 15 minutes behind, which that tolerates.
2. Send a payment, and trim the group. Correct the clock.
3. Restart the nodes one at a time with the default of 500 ms. --control restarts them with 20 minutes.
4. Wait for three maintenance intervals, and repeat the payment.

Expected: the repeat is deduplicated, and the balance is 100. Duration: about 20 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, log_pb2, report_result, wait_until

WINDOW_S, CLOCK_OFFSET_S = 600, -900

with FaultCluster(2, ["--set", "shard.max_clock_offset=20min"]) as cluster:
    (cluster.directory / "node-0.clock").write_bytes(bytes(8))
    cluster.set_clock_offset("node-0", CLOCK_OFFSET_S)
    cluster.start_led_by_node_0(init_flags=["--idempotency-window", f"{WINDOW_S}s"])
    assert wait_until(lambda: cluster.get_metrics(0)["clock_confirmed"], 20), "node 0 has no confirmed time after 20 s"
    stubs = [create_stub(address) for address in cluster.endpoints]
    payment, start_time = create_payment(0, b"order-1", delta=100), time.monotonic()
    first_reply = append_with_retries(stubs, payment)
    stubs[0].Trim(log_pb2.TrimRequest(group=0, before_offset=first_reply.first_offset + 1), timeout=5)
    cluster.set_clock_offset("node-0", 0)

    if not IS_CONTROL:
        cluster.node_flags = []
    for node_id in (1, 0):
        cluster.processes[f"node-{node_id}"].terminate()
        cluster.processes[f"node-{node_id}"].wait(30)
        cluster.start_node(node_id)
        assert cluster.wait_until_paired(30), f"the group is not paired 30 s after the restart of node {node_id}"
    time.sleep(18)
    reply, age_s = append_with_retries(stubs, payment), time.monotonic() - start_time

report_result(
    "the repeat is deduplicated, and the balance is 100",
    f"{age_s:.0f} s into a window of {WINDOW_S} s: deduplicated={reply.deduplicated}, balance {reply.balances[0]}",
    reply.balances[0] == 100,
)
