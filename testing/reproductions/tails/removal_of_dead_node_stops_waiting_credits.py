# Covered by: credits_flow_while_a_dead_node_is_being_replaced
"""`remove-node` of a dead node stops the credits of all its trimmed groups at once, also of those whose move still waits.

Steps, on 6 nodes. transfer_mb_per_s = 1 and --max-moves 1 stand for a node with many large groups.
1. The groups 0 to 2 are on the nodes 0 and 1. Each gets 3 MB that are trimmed, as retention would, and 20 MB that stay.
2. Kill node 1. The credits of its groups still arrive.
3. Start `cluster remove-node 1`, as the runbook says. --control leaves that out.
4. For 30 s, send transfers from each of those groups to group 3.

Expected: no group waits for more than 10 s for an applied credit. Duration: about 70 s.
"""

import os
import subprocess
import time

from ledger_support import create_stubs, create_transfer
from support import IS_CONTROL, TWINLOG, LocalCluster, append_with_retries, log_pb2, report_result, wait_until

SETTINGS = ["storage.transfer_mb_per_s=1", "shard.preferred_rack=rack-a"]
PAYER_GROUPS, PAYEE_GROUP = [0, 1, 2], 3


def send_transfer(stubs, group):
    """Returns whether the credit is applied within 1 s."""
    request = create_transfer(os.urandom(16), group, b"alice", [(PAYEE_GROUP, b"bob", 1)])
    request.credit_wait_ms = 1000
    reply = append_with_retries(stubs, request, attempt_timeout_s=3)
    return reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


def append_megabytes(stubs, group, count):
    for _ in range(count):
        records = [{"value": os.urandom(10**6)}]
        reply = append_with_retries(
            stubs, log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=records)
        )
    return reply.first_offset


with LocalCluster(6, 4, SETTINGS) as cluster:
    stubs = create_stubs(cluster)
    for group, node_ids in ((0, (0, 1)), (1, (0, 1)), (2, (0, 1)), (3, (2, 3))):
        for node_id in node_ids:
            cluster.run_command("cluster", "move-group", group, "--to", node_id, check=False)
        cluster.run_command("cluster", "move-leader", group, "--to", node_ids[0], check=False)
    cluster.wait_until_paired()
    for group in PAYER_GROUPS:
        send_transfer(stubs, group)
        cluster.run_command("trim", "--group", group, "--before", append_megabytes(stubs, group, 3))
    time.sleep(15)  # The nodes compact the trimmed entries.
    for group in PAYER_GROUPS:
        append_megabytes(stubs, group, 20)
    cluster.wait_until_paired()
    cluster.inject_fault("kill", "--target", "node:1")
    assert wait_until(lambda: all(send_transfer(stubs, group) for group in PAYER_GROUPS), 20), "a credit waits"
    command = [TWINLOG, "cluster", "remove-node", "1", "--max-moves", "1", "--dir", cluster.directory]
    with subprocess.Popen(["true"] if IS_CONTROL else command, stderr=subprocess.DEVNULL) as removal:
        try:
            start_time = time.monotonic()
            applied_times, gaps = dict.fromkeys(PAYER_GROUPS, start_time), dict.fromkeys(PAYER_GROUPS, 0)
            while time.monotonic() < start_time + 30:
                for group in PAYER_GROUPS:
                    is_applied = send_transfer(stubs, group)
                    gaps[group] = max(gaps[group], round(time.monotonic() - applied_times[group]))
                    if is_applied:
                        applied_times[group] = time.monotonic()
                time.sleep(0.2)
            print(cluster.run_command("cluster", "status", check=False))
        finally:
            removal.kill()

report_result(
    "no group waits for more than 10 s for an applied credit",
    f"the longest times without an applied credit, in seconds by group, are {gaps}",
    max(gaps.values()) <= 10,
)
