# Expected failure: see journal/bugs/time/failover-between-clocks-expires-holds.md.
"""A successor that has received the last time mark late extends an open hold by that delay.

Steps, with 2 nodes, 1 group and default settings:
1. Node 1 loses power. Set its clock 60 s back, and open a hold with a timeout of 25 s.
2. Start node 1 after 12 s. --control starts it at once.
3. Once the group is paired, kill node 0. Read the hold 28 s after it was opened.

Expected: the hold has expired, because "a hold lasts for its timeout, to within 50 ms". Duration: about 40 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_stub, log_pb2, report_result

HOLD_TIMEOUT_S, READ_DELAY_S = 25, 28
TRANSFER = {
    "payer": {"key": b"alice", "minimum": -30},
    "new_hold": {"id": b"order", "amount": 30, "timeout_ms": HOLD_TIMEOUT_S * 1000},
}

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    time.sleep(2)
    cluster.cut_power("node-1")
    cluster.set_clock_offset("node-1", -60)
    append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=b"authorize", transfer=TRANSFER))
    start_s = time.monotonic()
    time.sleep(0 if IS_CONTROL else 12)
    cluster.start_node(1)
    assert cluster.wait_until_paired(10), "the group is not paired 10 s after the start of node 1"
    time.sleep(2)
    cluster.stop_process("node-0")
    cluster.append_payment(1, 0)
    time.sleep(max(0, start_s + READ_DELAY_S - time.monotonic()))
    is_open = stubs[1].Get(log_pb2.GetRequest(group=0, hold_ids=[b"order"]), timeout=5).results[0].HasField("record")

report_result("is_open=False", f"is_open={is_open} after {READ_DELAY_S} s of {HOLD_TIMEOUT_S} s", not is_open)
