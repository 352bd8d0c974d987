# Covered by: credits_of_a_trimmed_group_flow_through_a_rack_cut_after_a_minute_without_a_holder
"""Beside a dead node, a rack cut of 2 s stops the credits of the trimmed groups whose backfills wait in the queue.

Steps, on 6 nodes with default settings, except that rack-a is preferred:
1. Kill node 1. The groups 0 to 5 commit on node 0 with tails in rack-b, and their credits arrive.
2. Append 15 MB to each, and trim them, as retention would. --control leaves out the trims.
3. Cut the racks for 2 s. --kill-holder kills the holder instead.
4. Send transfers from each of those groups to group 6 for 30 s.

Expected: in step 4, a credit of each group is applied. Duration: about 80 s.
"""

import json
import os
import sys
import time

from ledger_support import create_stubs, create_transfer
from support import IS_CONTROL, LocalCluster, append_with_retries, log_pb2, report_result, wait_until

SETTINGS = ["shard.preferred_rack=rack-a"]
PAYER_GROUPS, PAYEE_GROUP = range(6), 6


def send_transfer(stubs, group):
    """Returns whether the credit is applied within 1 s, and whether the debit is protected by a tail."""
    request = create_transfer(os.urandom(16), group, b"alice", [(PAYEE_GROUP, b"bob", 1)])
    request.credit_wait_ms = 1000
    reply = append_with_retries(stubs, request, attempt_timeout_s=3)
    return reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED, reply.tail_protected


def append_megabytes(stubs, group, count):
    for _ in range(count):
        records = [{"value": os.urandom(10**6)}]
        reply = append_with_retries(
            stubs, log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=records)
        )
    return reply.first_offset


with LocalCluster(6, 7, SETTINGS) as cluster:
    stubs = create_stubs(cluster)
    for group in [*PAYER_GROUPS, PAYEE_GROUP]:
        node_ids = (4, 5) if group == PAYEE_GROUP else (0, 1)
        for node_id in node_ids:
            cluster.run_command("cluster", "move-group", group, "--to", node_id, check=False)
        cluster.run_command("cluster", "move-leader", group, "--to", node_ids[0], check=False)
    cluster.wait_until_paired()

    def list_stopped_groups():
        return [group for group in PAYER_GROUPS if not send_transfer(stubs, group)[0]]

    list_stopped_groups()
    time.sleep(3)
    cluster.inject_fault("kill", "--target", "node:1")
    assert wait_until(lambda: not list_stopped_groups(), 20), "a credit waits beside the dead node"
    for group in PAYER_GROUPS:
        last_offset = append_megabytes(stubs, group, 15)
        if not IS_CONTROL:
            cluster.run_command("trim", "--group", group, "--before", last_offset)
    time.sleep(15)  # Without a delay, the node would compact the trimmed entries meanwhile.
    assert wait_until(lambda: not list_stopped_groups(), 10), "a credit waits after the trims"
    if "--kill-holder" in sys.argv:
        rows = json.loads(cluster.run_command("cluster", "status", "--json", check=False))["single_copy_groups"]
        cluster.inject_fault("kill", "--target", f"node:{rows[0]['holder_node_id']}", "--duration-s", 2)
    else:
        cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b", "--duration-s", 2)
    time.sleep(4)
    wait_until(lambda: not list_stopped_groups(), 30)
    print(cluster.run_command("cluster", "status", check=False))
    stopped_groups = list_stopped_groups()

report_result(
    "a credit of each group is applied after the fault",
    f"the groups without an applied credit 30 s after the fault are {stopped_groups}",
    not stopped_groups,
)
