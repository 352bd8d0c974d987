# Covered by: hold_of_a_leader_that_has_booted_with_a_slow_clock_lasts_for_its_timeout
"""One node that starts with a clock that is behind gives holds early deadlines, although every other clock is right.

Steps for each case, with 2 nodes, 1 group and default settings:
1. Node 0 leads, logs a deposit, and loses power.
2. Node 0 starts with a clock that is behind, and becomes the leader again. With --control, its clock is right.
   reboot: it was down for 25 s, and its clock continues from the time of the power loss.
   new-disk: it starts at once with an empty directory, and its clock is 1 day behind.
3. After 16 s, open a hold with a timeout of 15 s.
4. reboot: correct the clock, as NTP does. new-disk: change no clock, and stop node 0, so that node 1 leads.
5. Capture the hold 3 s after it was opened.

Expected: both captures succeed. Duration: about 60 s.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_stub, get_error_name, grpc, log_pb2, report_result

DOWNTIME_S, HOLD_TIMEOUT_S, CAPTURE_DELAY_S = 25, 15, 3


def send_transfer(stubs, idempotency_key, **fields):
    request = log_pb2.AppendRequest(group=0, idempotency_key=idempotency_key, transfer=log_pb2.Transfer(**fields))
    return append_with_retries(stubs, request)


def capture_new_hold(case):
    """Returns the result of the capture, and the age of the hold at that time."""
    with FaultCluster() as cluster:
        cluster.start_led_by_node_0()
        stubs = [create_stub(endpoint) for endpoint in reversed(cluster.endpoints)]
        bank = log_pb2.Payer(key=b"bank", minimum=-(2**63))
        send_transfer(stubs, b"deposit", payer=bank, credits=[log_pb2.Credit(key=b"alice", amount=100)])
        cluster.cut_power("node-0")
        if case == "reboot":
            time.sleep(DOWNTIME_S)
        else:
            shutil.rmtree(cluster.directory / "node-0")
        if not IS_CONTROL:
            cluster.set_clock_offset("node-0", -DOWNTIME_S if case == "reboot" else -86_400)
        cluster.start_node(0)
        assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
        cluster.wait_until_leading(0)
        time.sleep(HOLD_TIMEOUT_S + 1)

        start_s = time.time()
        hold = log_pb2.NewHold(id=b"order", amount=30, timeout_ms=HOLD_TIMEOUT_S * 1000)
        send_transfer(stubs, b"authorize", payer=log_pb2.Payer(key=b"alice"), new_hold=hold)
        record = stubs[0].Get(log_pb2.GetRequest(group=0, hold_ids=[b"order"]), timeout=5).results[0].record
        print(f"{case}: the deadline is {record.system.hold.deadline_ms / 1000 - start_s:+.1f} s after the request")
        if case == "reboot":
            cluster.set_clock_offset("node-0", 0)
        else:
            cluster.processes["node-0"].terminate()
        time.sleep(CAPTURE_DELAY_S)
        try:
            send_transfer(stubs, b"capture", hold_id=b"order", credits=[log_pb2.Credit(key=b"shop", amount=30)])
            result = "captured"
        except grpc.RpcError as error:
            result = get_error_name(error)
        age_s = time.time() - start_s
        assert age_s < HOLD_TIMEOUT_S - 2, f"the capture has ended {age_s:.1f} s after the reservation"
        assert result in ("captured", "HOLD_NOT_OPEN"), f"the capture has failed with {result}"
        return result, age_s


cases = ("reboot", "new-disk")
with ThreadPoolExecutor(len(cases)) as executor:
    results = dict(zip(cases, executor.map(capture_new_hold, cases), strict=True))
report_result(
    f"a hold with a timeout of {HOLD_TIMEOUT_S} s is captured after about {CAPTURE_DELAY_S} s",
    ", ".join(f"{case}: {result} after {age_s:.1f} s" for case, (result, age_s) in results.items()),
    all(result == "captured" for result, _ in results.values()),
)
