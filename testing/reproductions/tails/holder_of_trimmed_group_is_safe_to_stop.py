# Covered by: holder_of_trimmed_entries_is_not_safe_to_stop_and_keeps_its_tail_in_a_drain
"""`--safe-to-stop` accepts a holder whose tail cannot move, and its group's credits then stop.

1. Kill node 1. Group 0 commits on node 0, with a tail on a holder, and its credits arrive.
2. Append 3 MB to group 0, and trim them, as retention would. --control leaves the trim out.
3. If `cluster status --safe-to-stop HOLDER` succeeds, restart the holder with SIGTERM while payments continue.
   With --drain, run `cluster drain-node HOLDER` instead, and leave the holder running.
4. Send transfers from group 0 to group 4 for 20 s.

Expected: the holder is not safe to stop, or a transfer of step 4 is protected by a tail and its credit arrives.
"""

import os
import sys
import time

from operator_support import IS_CONTROL, PaymentCluster
from support import append_with_retries, log_pb2, report_result, wait_until

EXPECTED = "the holder is not safe to stop, or the writes of group 0 stay protected and its credits arrive"


def send_transfer(cluster):
    """Returns whether the debit is protected by a tail, and whether the credit has arrived within 2 s."""
    transfer = {"payer": {"key": b"bank", "minimum": -(10**9)}, "credits": [{"group": 4, "key": b"bob", "amount": 1}]}
    request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), transfer=transfer, credit_wait_ms=2000)
    reply = append_with_retries(cluster.create_stubs(), request, attempt_timeout_s=5)
    return reply.tail_protected, reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


with PaymentCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=6)
    cluster.stop_process("node-1")
    cluster.wait_until_protected(0)
    for _ in range(3):
        last_offset = cluster.append_values(0, [os.urandom(10**6)], [0]).first_offset
    if not IS_CONTROL:
        assert cluster.run_command("trim", "--group", 0, "--before", last_offset).returncode == 0
    time.sleep(15)  # The node compacts the trimmed entries.
    assert wait_until(lambda: all(send_transfer(cluster)), 20), "the credits of group 0 do not arrive before step 3"
    holder_id = cluster.find_single_copy_group(0)["holder_node_id"]
    if "--drain" in sys.argv:
        cluster.run_cluster_command("drain-node", holder_id, "--stall-timeout", "8s")
    elif cluster.is_safe_to_stop(holder_id):
        cluster.terminate_node(holder_id)
        assert cluster.send_payment(0)
        cluster.start_node(holder_id)
    else:
        report_result(EXPECTED, f"node {holder_id} is not safe to stop", True)
    is_restored = wait_until(lambda: all(send_transfer(cluster)), 20)
    is_protected, is_applied = send_transfer(cluster)
    pending_count = cluster.get_status()["transfers"]["pending_credit_count"]
    report_result(
        EXPECTED,
        f"after holder {holder_id} has left: tail_protected={is_protected}, credit applied: {is_applied}, "
        f"{pending_count} credits pending",
        is_restored,
    )
