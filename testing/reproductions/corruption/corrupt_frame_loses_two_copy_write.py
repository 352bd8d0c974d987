# Covered by: rejoin_without_the_witness_acknowledges_with_one_copy
"""One flipped bit on one disk loses a write with copies = 2, although the other disk has it intact.

After a rejoin, writes have copies = 2 before the register names the pair again. A leader that reboots in that state
is elected by the witness alone, with whatever its own disk holds.

Steps:
1. Start 2 nodes with 1 group. Kill node 1, so that node 0 fences it.
2. Cut node 0 off from the witness, and start node 1, which rejoins.
3. Node 0 acknowledges a payment with min_copies = 2, and both nodes lose power at once.
4. Flip one bit of that payment in the WAL of node 0. With --control, this step is left out.
5. End the cut. Start node 0, and node 1 up to 8 s later. Read the balance.

Expected: the acknowledged balance, or an error.
Duration: about 20 s.
"""

import os

from rollback_support import IS_CONTROL, FaultCluster, report_balance
from support import wait_until
from wal_support import flip_bit_of_copies

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    cluster.set_cuts(0, witness=True)
    cluster.start_node(1)
    if not wait_until(lambda: cluster.try_payment(0, 0, 1, min_copies=2), 15, 1):
        print("node 0 acknowledges no write with two copies before it has written the register")
        cluster.set_cuts(0)
        assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
    idempotency_key = os.urandom(16)
    reply = cluster.append_payment(0, 100, idempotency_key=idempotency_key, min_copies=2)
    cluster.cut_power("node-0", "node-1")
    assert any(idempotency_key in frame for _, _, frame in cluster.list_wal_frames(1)), (
        "the WAL of node 1 lacks the payment"
    )
    path, position = cluster.find_wal_bytes(0, idempotency_key)
    if not IS_CONTROL:
        flip_bit_of_copies(path, position)
    cluster.set_cuts(0)
    cluster.start_node(0)
    print("node 0 alone answers (generation, balance):", cluster.read_balance(0, 8))
    cluster.start_node(1)
    print("the group is paired again:", cluster.wait_until_paired(20))
    state = cluster.read_balance(1)
    cluster.print_log_lines("ERROR")

report_balance(reply, state)
