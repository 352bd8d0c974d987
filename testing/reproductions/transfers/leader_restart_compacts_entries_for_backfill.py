# Covered by: credits_of_a_trimmed_group_flow_through_a_rack_cut_after_a_restart_of_its_leader
"""Beside a dead node, a restart of the leader compacts the entries for a backfill, so a later rack cut stops credits.

Steps, on 6 nodes with default settings, except that rack-a is preferred:
1. Kill node 1. Group 0 commits on node 0 with a tail in rack-b. Append 3 MB to it, and trim them, as retention would.
2. Kill node 0 for 1 s. --control leaves that out. The credits of group 0 still arrive.
3. Cut the racks for 2 s.
4. Send transfers from group 0 to group 3 for 30 s.

Expected: a credit of step 4 is applied. Duration: about 70 s.
"""

import os
import time

from ledger_support import create_stubs, create_transfer
from support import IS_CONTROL, LocalCluster, append_with_retries, log_pb2, report_result, wait_until

SETTINGS = ["shard.preferred_rack=rack-a"]
PAYEE_GROUP = 3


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


with LocalCluster(6, 4, SETTINGS) as cluster:
    stubs = create_stubs(cluster)
    for group, node_ids in ((0, (0, 1)), (3, (2, 3))):
        for node_id in node_ids:
            cluster.run_command("cluster", "move-group", group, "--to", node_id, check=False)
        cluster.run_command("cluster", "move-leader", group, "--to", node_ids[0], check=False)
    cluster.wait_until_paired()
    send_transfer(stubs, 0)
    time.sleep(3)
    cluster.inject_fault("kill", "--target", "node:1")
    assert wait_until(lambda: all(send_transfer(stubs, 0)), 20), "no credit is applied beside the dead node"
    cluster.run_command("trim", "--group", 0, "--before", append_megabytes(stubs, 0, 3))
    time.sleep(3)
    if not IS_CONTROL:
        cluster.inject_fault("kill", "--target", "node:0", "--duration-s", 1)
    time.sleep(15)  # The node compacts the trimmed entries.
    assert wait_until(lambda: all(send_transfer(stubs, 0)), 10), "no credit is applied after the trim"
    cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b", "--duration-s", 2)
    time.sleep(4)
    is_applied = wait_until(lambda: send_transfer(stubs, 0)[0], 30)
    print(cluster.run_command("cluster", "status", check=False))
    is_protected = send_transfer(stubs, 0)[1]

report_result(
    "a credit is applied after the heal",
    f"credit applied within 30 s: {is_applied}, tail_protected: {is_protected}",
    is_applied,
)
