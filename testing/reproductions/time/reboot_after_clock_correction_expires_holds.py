# Covered by: reboot_of_a_solo_leader_whose_timestamps_are_in_the_future_expires_no_hold
"""Long after clocks that were ahead are corrected, a reboot without the peer expires every open hold at once.

Steps, with 2 nodes, 1 group and default settings:
1. Set both clocks 30 days ahead, log a deposit, and correct them. With --control, the clocks stay right.
2. Open a hold with a timeout of 7 days. Its deadline is right. No clock is wrong from here on.
3. Node 1 loses power, and node 0 continues alone. Node 0 then reboots.
4. Capture the hold.

Expected: the capture succeeds, because "a leader without a confirmed time continues" from the start of the last timer.
Duration: about 20 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_stub, get_error_name, grpc, log_pb2, report_result

DAY_S = 86_400


def send_transfer(idempotency_key, **fields):
    request = log_pb2.AppendRequest(group=0, idempotency_key=idempotency_key, transfer=log_pb2.Transfer(**fields))
    return append_with_retries([stub], request)


def deposit_money(idempotency_key):
    payer = log_pb2.Payer(key=b"bank", minimum=-(2**63))
    send_transfer(idempotency_key, payer=payer, credits=[log_pb2.Credit(key=b"alice", amount=100)])


def set_clock_offsets(offset_s):
    for name in ("node-0", "node-1"):
        cluster.set_clock_offset(name, offset_s)
    time.sleep(2)


def get_remaining_days():
    """Returns the time until the hold's deadline, or None if the hold is not open."""
    result = stub.Get(log_pb2.GetRequest(group=0, hold_ids=[b"order"]), timeout=5).results[0]
    return (result.record.system.hold.deadline_ms / 1000 - time.time()) / DAY_S if result.HasField("record") else None


with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    stub = create_stub(cluster.endpoints[0])
    set_clock_offsets(0 if IS_CONTROL else 30 * DAY_S)
    deposit_money(b"deposit-1")
    set_clock_offsets(0)
    start_s = time.monotonic()
    hold = log_pb2.NewHold(id=b"order", amount=30, timeout_ms=7 * DAY_S * 1000)
    send_transfer(b"authorize", payer=log_pb2.Payer(key=b"alice"), new_hold=hold)
    cluster.cut_power("node-1")
    deposit_money(b"deposit-2")
    time.sleep(2)
    remaining_days = get_remaining_days()
    assert remaining_days and 6.99 < remaining_days < 7.01, f"before the reboot, remaining_days={remaining_days}"

    cluster.cut_power("node-0")
    cluster.start_node(0)
    cluster.wait_until_leading(0)
    deposit_money(b"deposit-3")
    time.sleep(1)
    try:
        send_transfer(b"capture", hold_id=b"order", credits=[log_pb2.Credit(key=b"shop", amount=30)])
        result = "captured"
    except grpc.RpcError as error:
        result = get_error_name(error)
    assert result in ("captured", "HOLD_NOT_OPEN"), f"the capture has failed with {result}"
    age_s = time.monotonic() - start_s

report_result("a hold of 7 days is captured", f"{result} after {age_s:.0f} s", result == "captured")
