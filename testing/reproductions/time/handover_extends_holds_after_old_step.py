# Covered by: failover_after_an_earlier_step_of_both_racks_extends_no_hold
"""Long after one step of the clocks, each change of the leader extends every open hold, and logs it again.

Steps, with 2 nodes, 1 group and default settings:
1. Step both clocks 10 s ahead, and wait 6 s. With --control, they do not step. No clock changes from here on.
2. Open a hold with a timeout of 25 s.
3. Move the leadership 4 times, about 5 s apart, with `cluster move-leader`. Both replicas run throughout.
4. Capture the hold 28 s after it was opened.

Expected: HOLD_NOT_OPEN, and an unchanged deadline: "a hold lasts for its timeout, to within 50 ms". Duration: about 40 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_stub, get_error_name, grpc, log_pb2, report_result

HOLD_TIMEOUT_S, CAPTURE_DELAY_S = 25, 28


def send_transfer(idempotency_key, **fields):
    request = log_pb2.AppendRequest(group=0, idempotency_key=idempotency_key, transfer=log_pb2.Transfer(**fields))
    return append_with_retries(stubs, request)


def get_deadline_ms():
    reply = stubs[0].Get(log_pb2.GetRequest(group=0, hold_ids=[b"order"]), timeout=5)
    return reply.results[0].record.system.hold.deadline_ms


with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    time.sleep(2)
    for name in ("node-0", "node-1"):
        cluster.set_clock_offset(name, 0 if IS_CONTROL else 10)
    time.sleep(6)
    hold = log_pb2.NewHold(id=b"order", amount=30, timeout_ms=HOLD_TIMEOUT_S * 1000)
    send_transfer(b"authorize", payer=log_pb2.Payer(key=b"alice", minimum=-30), new_hold=hold)
    start_s, first_deadline_ms, extensions_ms = time.monotonic(), get_deadline_ms(), []
    for node_id in (1, 0, 1, 0):
        result = cluster.run_command("cluster", "move-leader", 0, "--to", node_id, *cluster.store_flags)
        assert result.returncode == 0, result.stderr
        time.sleep(1)
        extensions_ms.append(get_deadline_ms() - first_deadline_ms)
        time.sleep(3.5)
    time.sleep(max(0, start_s + CAPTURE_DELAY_S - time.monotonic()))
    try:
        send_transfer(b"capture", hold_id=b"order", credits=[log_pb2.Credit(key=b"shop", amount=30)])
        outcome = "captured"
    except grpc.RpcError as error:
        outcome = get_error_name(error)
    assert outcome in ("captured", "HOLD_NOT_OPEN"), f"the capture has failed with {outcome}"

report_result(
    "HOLD_NOT_OPEN, and an unchanged deadline",
    f"{outcome} after {CAPTURE_DELAY_S} s of {HOLD_TIMEOUT_S} s; the deadline has moved by {extensions_ms} ms",
    outcome == "HOLD_NOT_OPEN" and max(extensions_ms) <= 50,
)
