# Covered by: corrupt_entry_of_the_last_frame_costs_no_earlier_entry_after_any_restart
"""One flipped bit in the last payment of the last WAL frame also loses the intact payments before it in that flush.

Steps, on 2 nodes with 1 group and default settings:
1. The pair acknowledges 20 payments of one `Batch` message, and loses power at once.
   With --control, it first acknowledges a further append, so that another frame follows.
2. Node 1 loses its disk. Flip one bit of the last payment in the WAL of node 0.
3. Start both nodes, and recover the group from node 0 if it is unavailable.

Expected: the 19 intact payments are in the log. Duration: about 20 s.
"""

import os
import shutil
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, log_pb2, report_result
from wal_support import flip_bit_of_copies

PAYMENT_COUNT = 20

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    for _ in range(5):  # A node record can follow the payments before the kill.
        balance = cluster.append_payment(0, 1).balances[0] + PAYMENT_COUNT
        stub, keys = create_stub(cluster.endpoints[0]), [os.urandom(16) for _ in range(PAYMENT_COUNT)]
        calls = [log_pb2.Call(id=index, append=create_payment(0, key)) for index, key in enumerate(keys)]
        replies = [reply for batch in stub.Batch(iter([log_pb2.BatchRequest(calls=calls)])) for reply in batch.replies]
        if IS_CONTROL:
            append_with_retries([stub], create_payment(0, key=b"bob"))
        cluster.cut_power("node-0", "node-1")
        last_reply = max(replies, key=lambda reply: reply.append.first_offset)
        assert last_reply.append.balances == [balance], f"the last reply is {last_reply}"
        if IS_CONTROL or sum(key in cluster.list_wal_frames(0)[-1][2] for key in keys) > 1:
            break
        for node_id in range(2):
            cluster.start_node(node_id)
        cluster.wait_until_leading(0)
    else:
        raise AssertionError("in 5 attempts, the last frame never had several payments")
    shutil.rmtree(cluster.directory / "node-1")
    flip_bit_of_copies(*cluster.find_wal_bytes(0, keys[last_reply.id]))
    for node_id in range(2):
        cluster.start_node(node_id)
    time.sleep(5)
    if isinstance(cluster.read_balance(0, 2), str):
        cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 0, "--accept-data-loss")
    state = cluster.read_balance(0)
    assert not isinstance(state, str), state
    cluster.print_log_lines("WAL|corrupt|torn")

lost_count = balance - state[1]
report_result(
    "at most the corrupt payment is lost", f"{lost_count} of {PAYMENT_COUNT} payments are lost", lost_count <= 1
)
