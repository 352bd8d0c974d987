# Covered by: tail_in_the_other_rack_sets_the_repair_cursor_of_the_partner
"""The loss of one rack creates money: debits whose tail has left the other rack have no cursor `credits-repair`.

Steps, on 4 nodes with default settings. Group 0 is on the nodes 0 and 1, and group 1 on the nodes 2 and 3.
1. Kill node 1. Pay 10 times 100 from group 0 to group 1. The tail is on node 3, in the other rack.
   --reverse pays from group 1 to group 0, and then the money is lost.
2. Trim group 1, as retention would. --control leaves that out. Append 3 MB to group 0.
3. Cut the racks, until the tail is complete on node 2. Trim group 0. Heal the cut after the compaction.
   Node 3 deletes its tail, and the tail cannot move back.
4. Erase the disks of rack-a. Start node 1, recover group 0, and repair, if necessary with --accept-incomplete.

Expected: a trial balance of 0, since the kept replicas are intact and the lost disks are in one rack. Duration: about 90 s.
"""

import json
import os
import sys
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, grpc, log_pb2, report_result, wait_until

PAYER_GROUP = int("--reverse" in sys.argv)
ALICE, BOB = (PAYER_GROUP, b"alice"), (1 - PAYER_GROUP, b"bob")


def get_status(cluster):
    return json.loads(cluster.run_command("cluster", "status", "--json", check=False))


def find_protecting_holder(cluster):
    cluster.put_key(0, os.urandom(8).hex().encode())
    rows = [row for row in get_status(cluster)["single_copy_groups"] if row["group"] == 0 and row["is_tail_protected"]]
    return rows[0]["holder_node_id"] if rows else None


def try_trim(cluster, group):
    try:
        cluster.trim_to_end(group)
    except grpc.RpcError as error:
        print(f"the trim of group {group} is refused: {error.details()}")


with LedgerCluster(2) as cluster:
    cluster.send_transfer(b"first", ALICE, BOB, 1)
    time.sleep(3)
    cluster.inject_fault("kill", "--target", "node:1")
    assert wait_until(lambda: find_protecting_holder(cluster) == 3, 30), "the tail is not on node 3 after 30 s"
    for index in range(10):
        reply = cluster.send_transfer(b"payment-%d" % index, ALICE, BOB, 100)
        assert reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED, f"the credit of payment {index} is not applied"
    time.sleep(3)
    if not IS_CONTROL:
        try_trim(cluster, 1)
    for _ in range(3):
        request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(10**6)}])
        cluster.call_with_retries("Append", request)
    fault_id = json.loads(cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b", "--json"))["id"]
    assert wait_until(lambda: find_protecting_holder(cluster) == 2, 30), "the tail is not on node 2 after 30 s"
    try_trim(cluster, 0)
    time.sleep(15)  # Node 0 compacts the trimmed entries.
    cluster.run_command("local", "heal", "--id", fault_id)
    assert wait_until(lambda: get_status(cluster)["groups"]["paired"] == 1, 30), "group 1 is not paired after 30 s"
    time.sleep(10)
    print(f"10 s after the heal, the tail is on node {find_protecting_holder(cluster)}")
    cluster.lose_rack_a()
    if cluster.recover_group_0().returncode:
        cluster.run_step("credits", "repair", "--accept-incomplete", check=False)
    cluster.wait_until_paired()
    trial_balance = cluster.get_trial_balance()
    balances = cluster.get_balance(ALICE), cluster.get_balance(BOB)

report_result(
    "a trial balance of 0",
    f"a trial balance of {trial_balance}, alice has {balances[0]}, and bob has {balances[1]}",
    trial_balance == 0,
)
