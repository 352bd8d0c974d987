# Covered by: corruption_in_the_last_frame_makes_the_disk_old
"""After a reboot, one flipped bit in the last WAL frame drops an acknowledged write, and reads return the older balance.

Steps:
1. Start 2 nodes with 1 group, and kill node 1.
2. Node 0 acknowledges a payment on one copy, and loses power at once.
3. Flip one bit of that payment in the WAL. With --control, this step is left out.
4. Start node 0, and read the balance.

Expected: the acknowledged balance, or an error such as DATA_DAMAGED.
Duration: about 10 s.
"""

import os

from rollback_support import IS_CONTROL, FaultCluster, report_balance
from wal_support import flip_bit_of_copies

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    for _ in range(5):  # A node record can follow the payment before the kill.
        cluster.append_payment(0, 1)
        idempotency_key = os.urandom(16)
        reply = cluster.append_payment(0, 100, idempotency_key=idempotency_key)
        cluster.cut_power("node-0")
        path, position, frame = cluster.list_wal_frames(0)[-1]
        if idempotency_key in frame:
            break
        cluster.start_node(0)
    cluster.cut_power("node-0")
    path, position = cluster.find_wal_bytes(0, idempotency_key)
    if not IS_CONTROL:
        flip_bit_of_copies(path, position)
    cluster.start_node(0)
    state = cluster.read_balance(0)
    cluster.print_log_lines("WAL|corrupt|torn")

report_balance(reply, state)
