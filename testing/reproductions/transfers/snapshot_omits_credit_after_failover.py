# Covered by: merged_credit_pages_have_the_first_end_offset_and_the_highest_logical_time
"""A snapshot omits a credit, and has a wrong trial balance, if a leader fails between two pages of `ListCredits`.

Steps, with 6 nodes, 3 groups and default settings. Group G is on the nodes 2G and 2G + 1:
1. The nodes of group 0 cannot reach those of group 2. Calls from clients to the leader of group 0 take 300 ms, and
   the deliveries to group 1 take 200 ms. These delays only widen the race.
2. Start `read_snapshot`. After group 1 has answered `ListCredits`, Alice in group 0 pays 77 to Bob in group 1.
3. Group 0 debits 1,008 credits for group 2, which stay pending and need two pages. Bob's credit then arrives.
4. Kill the leader of group 0 after its first page of `ListCredits`. With --control, it keeps running.

Expected: every snapshot has a trial balance of 0. Each of up to 6 attempts takes about 10 s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import LocalCluster, append_with_retries, create_stub, log_pb2, report_result, wait_until
from twinlog_client import Client

IS_CONTROL = "--control" in sys.argv
ATTEMPT_COUNT = 6
DELAYS = [("clients", "node:0", 300), ("node:0", "node:2", 200), ("node:1", "node:2", 200)]


def create_transfer(idempotency_key, credits):
    transfer = log_pb2.Transfer(payer={"key": b"alice", "minimum": -(2**63)}, credits=credits)
    return log_pb2.AppendRequest(group=0, idempotency_key=idempotency_key, transfer=transfer)


def send_transfers(requests):
    """Sends requests concurrently through node 1, whose calls are not delayed."""
    for future in [stub.Append.future(request, timeout=10) for request in requests]:
        future.result()


def count_list_calls(node_id):
    return cluster.get_metrics(node_id)['call_duration_seconds_count{method="list_credits"}']


def wait_for_list_call(node_id, previous_count):
    assert wait_until(lambda: count_list_calls(node_id) > previous_count, 20, 0.002), f"node {node_id} got no call"


def read_trial_balance(attempt):
    cluster.run_command("cluster", "move-leader", 0, "--to", 0, check=False)
    cluster.run_command("cluster", "move-leader", 1, "--to", 2, check=False)
    warm_up_request = create_transfer(b"warm-up/%d" % attempt, [{"group": 1, "key": b"bob", "amount": 1}])
    append_with_retries([stub], warm_up_request)
    for source_node_id in (0, 1):
        for destination_node_id in (4, 5):
            cluster.inject_fault("cut", "--from", f"node:{source_node_id}", "--to", f"node:{destination_node_id}")
    for sender, receiver, delay_ms in DELAYS:
        cluster.inject_fault("delay", "--from", sender, "--to", receiver, "--one-way", "--delay-ms", delay_ms)
    order = create_transfer(b"order/%d" % attempt, [{"group": 1, "key": b"bob", "amount": 77}])
    backlog_credits = [{"group": 2, "key": b"carol", "amount": 1}] * 8
    backlog = [create_transfer(b"backlog/%d/%d" % (attempt, index), backlog_credits) for index in range(126)]

    with Client.connect(cluster.endpoints) as client, ThreadPoolExecutor(1) as executor:
        for _ in range(3):  # Until its connection to node 0 is open, the client calls other nodes.
            client.read_snapshot()
            time.sleep(0.5)
        source_count, destination_count = count_list_calls(0), count_list_calls(2)
        future = executor.submit(client.read_snapshot)
        wait_for_list_call(2, destination_count)
        send_transfers([order])
        send_transfers(backlog)
        wait_for_list_call(0, source_count)
        if not IS_CONTROL:
            cluster.inject_fault("kill", "--target", "node:0")
        trial_balance = future.result().trial_balance
    print(f"attempt {attempt}: {trial_balance}")
    cluster.run_command("local", "heal")
    cluster.wait_until_paired()
    assert wait_until(lambda: not cluster.run_command("credits", "pending"), 30), "credits are pending after 30 s"
    return trial_balance.total


with LocalCluster(6, 3) as cluster:
    for node_id in range(6):
        cluster.run_command("cluster", "move-group", node_id // 2, "--to", node_id, check=False)
    cluster.wait_until_paired()
    stub, totals = create_stub(cluster.endpoints[1]), []
    while len(totals) < ATTEMPT_COUNT and not any(totals):
        totals.append(read_trial_balance(len(totals)))
    final_total = int(cluster.run_command("scan", "--all", "--summary").split()[-1])
    report_result(
        "a trial balance of 0 in every snapshot",
        f"the trial balances {totals}, and {final_total} afterwards",
        not any(totals),
    )
