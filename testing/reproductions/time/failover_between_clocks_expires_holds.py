# Covered by: failover_from_a_leader_whose_clock_has_omitted_a_pause_expires_no_hold
"""A failover between two nodes whose confirmed times differ counts the difference as age, and expires holds and keys.

Steps for each case, with 8 groups, of which group 0 is on the nodes 0 and 1, and an idempotency window of 10 minutes:
1. Pay 100, and trim the group.
   paused-machine (2 nodes): node 0 is paused for 25 s, and its wall clock omits the pause. It then leads again.
   missed-correction (4 nodes): all clocks are 1 hour ahead, and are corrected on every node but node 1.
   rolling-correction (4 nodes): all clocks are 1 hour behind, and are corrected on every node but node 0. Node 1 reboots.
   With --control, the pause and the reboot remain, and every clock is right throughout.
2. Open a hold through node 0, with a timeout of 20 s (paused-machine) or 30 minutes.
3. Kill node 0, so that node 1 leads, and capture the hold 3 s later. Repeat the payment 18 s after that.
   --reboot-successor runs only the last case, in which node 1 now reboots too, and `cluster recover` keeps it.

Expected: each capture succeeds, because "a hold lasts for its timeout, to within 50 ms, whatever the clocks do".
Each repeat is deduplicated. Duration: about 70 s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, get_error_name, grpc, log_pb2, report_result

PAUSE_S, HOUR_S = 25, 3600
IS_SUCCESSOR_REBOOTED = "--reboot-successor" in sys.argv


def send_transfer(stubs, idempotency_key, **fields):
    request = log_pb2.AppendRequest(group=0, idempotency_key=idempotency_key, transfer=log_pb2.Transfer(**fields))
    return append_with_retries(stubs, request)


def set_clock_offsets(cluster, node_ids, offset_s):
    for node_id in node_ids:
        (cluster.directory / f"node-{node_id}.clock").touch()
        cluster.set_clock_offset(f"node-{node_id}", 0 if IS_CONTROL else offset_s)


def capture_after_failover(case):
    """Returns whether the capture and the repeat are correct, and a description of their results."""
    node_count, timeout_s = (2, 20) if case == "paused-machine" else (4, 1800)
    with FaultCluster(node_count) as cluster:
        initial_offset_s = {"paused-machine": 0, "missed-correction": HOUR_S, "rolling-correction": -HOUR_S}[case]
        set_clock_offsets(cluster, range(node_count), initial_offset_s)
        cluster.start_cluster(8, ["--idempotency-window", "600s"])
        for node_id in (0, 1):
            cluster.run_command("cluster", "move-group", 0, "--to", node_id, *cluster.store_flags)
        stubs = [create_stub(endpoint) for endpoint in cluster.endpoints[:2]]
        bank = log_pb2.Payer(key=b"bank", minimum=-(2**63))
        send_transfer(stubs, b"deposit", payer=bank, credits=[log_pb2.Credit(group=0, key=b"alice", amount=100)])
        time.sleep(7)
        payment = create_payment(0, b"payment", b"bob", 100)
        payment_offset = append_with_retries(stubs, payment).first_offset
        stubs[0].Trim(log_pb2.TrimRequest(group=0, before_offset=payment_offset + 1), timeout=5)
        if case == "paused-machine":
            with cluster.pause_processes("node-0"):
                time.sleep(PAUSE_S)
                set_clock_offsets(cluster, [0], -PAUSE_S)
        elif case == "missed-correction":
            set_clock_offsets(cluster, [0, 2, 3], 0)
        else:
            set_clock_offsets(cluster, [1, 2, 3], 0)
            cluster.cut_power("node-1")
            cluster.start_node(1)
        time.sleep(3)
        assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
        cluster.run_command("cluster", "move-leader", 0, "--to", 0, *cluster.store_flags)
        cluster.wait_until_leading(0)

        start_s = time.monotonic()
        hold = log_pb2.NewHold(id=b"order", amount=30, timeout_ms=timeout_s * 1000)
        reply = send_transfer(stubs, b"authorize", payer=log_pb2.Payer(key=b"alice"), new_hold=hold)
        assert (reply.header.leader_node_id, reply.copies) == (0, 2), reply
        if IS_SUCCESSOR_REBOOTED:
            cluster.cut_power("node-0", "node-1")
            cluster.start_node(1)
            time.sleep(2)
            flags = ["--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]
            cluster.run_cluster_command("recover", *flags, check=False)
        cluster.stop_process("node-0")
        time.sleep(3)
        try:
            send_transfer(
                stubs[1:], b"capture", hold_id=b"order", credits=[log_pb2.Credit(group=0, key=b"shop", amount=30)]
            )
            result = "captured"
        except grpc.RpcError as error:
            result = get_error_name(error)
        age_s = time.monotonic() - start_s
        assert age_s < timeout_s - 2, f"the capture has ended {age_s:.1f} s after the reservation"
        assert result in ("captured", "HOLD_NOT_OPEN"), f"the capture has failed with {result}"
        time.sleep(18)
        balance = append_with_retries(stubs[1:], payment).balances[0]
        description = f"{case}: {result} after {age_s:.1f} s of {timeout_s} s, balance {balance}"
        return (result, balance) == ("captured", 100), description


cases = (
    ["rolling-correction"] if IS_SUCCESSOR_REBOOTED else ["paused-machine", "missed-correction", "rolling-correction"]
)
with ThreadPoolExecutor(len(cases)) as executor:
    results = list(executor.map(capture_after_failover, cases))
report_result(
    "each hold is captured, and each balance is 100",
    ", ".join(description for _, description in results),
    all(is_correct for is_correct, _ in results),
)
