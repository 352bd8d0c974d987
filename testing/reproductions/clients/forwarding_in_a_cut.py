"""During a rack cut, a node forwards a call to a leader that it cannot reach, and the call uses its whole deadline.

Steps:
1. Start 4 nodes with 16 groups, and send a payment to each group through each node.
2. Cut rack-a from rack-b. Clients still reach all nodes. Send one untimed payment to each group through node 0.
3. 3 s into the cut, send 4 payments to each group with the retry loop of docs/reference/api.md. Each starts at another node, and cycles
   through the nodes 0 and 2 of rack-a and the nodes 1 and 3 of rack-b.

With --control, there is no cut.
Expected: every payment succeeds in under 500 ms.
Duration: about 10 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import (
    IS_CONTROL,
    LocalCluster,
    append_with_retries,
    create_payment,
    create_stub,
    describe_error,
    grpc,
    report_result,
)

GROUP_COUNT, NODE_ORDER, CUT_AGE_S, MAX_LATENCY_MS = 16, [0, 2, 1, 3], 3, 500


def measure_payment(stubs, group):
    """Returns the latency of one payment in ms, or infinity if it fails."""
    start_time = time.monotonic()
    try:
        append_with_retries(stubs, create_payment(group), timeout_s=15)
    except grpc.RpcError as error:
        print(f"group {group}: {describe_error(error)}")
        return float("inf")
    return round(1000 * (time.monotonic() - start_time))


def measure_payments(stubs, label):
    """Sends one payment for each group and each first node, all concurrently, and returns their latencies in ms."""
    with ThreadPoolExecutor(GROUP_COUNT * len(stubs)) as executor:
        futures = {
            node_id: [
                executor.submit(measure_payment, stubs[index:] + stubs[:index], group) for group in range(GROUP_COUNT)
            ]
            for index, node_id in enumerate(NODE_ORDER)
        }
    latencies_ms = []
    for node_id, node_futures in futures.items():
        latencies_ms += [future.result() for future in node_futures]
        print(f"{label}, starting at node {node_id}, ms by group: {latencies_ms[-GROUP_COUNT:]}")
    return latencies_ms


with LocalCluster(node_count=4, group_count=GROUP_COUNT) as cluster:
    stubs = [create_stub(cluster.endpoints[node_id]) for node_id in NODE_ORDER]
    measure_payments(stubs, "before the cut")
    cluster.wait_until_paired()
    if not IS_CONTROL:
        cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
    # grpc cancels a call whose future has no reference.
    untimed_futures = [stubs[0].Append.future(create_payment(group), timeout=2) for group in range(GROUP_COUNT)]
    time.sleep(CUT_AGE_S)
    latencies_ms = measure_payments(stubs, f"{CUT_AGE_S} s into the cut")

slow_count = sum(latency_ms >= MAX_LATENCY_MS for latency_ms in latencies_ms)
report_result(
    f"0 of {len(latencies_ms)} payments take {MAX_LATENCY_MS} ms or more",
    f"{slow_count} of {len(latencies_ms)} payments take {MAX_LATENCY_MS} ms or more, the slowest {max(latencies_ms)} ms",
    slow_count == 0,
)
