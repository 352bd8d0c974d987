# Covered by: restart_of_the_service_changes_its_term
"""Two CAS processes reboot on directories without a fence, the fenced replica is elected, and two writes get one offset.

Steps:
1. Start 2 nodes with 1 group. Kill node 1 and CAS process 2, and copy the directories of the other two processes.
   With --control, the copy follows step 2.
2. Node 0 fences node 1, and acknowledges a payment. It is killed 5 s later, with its disk intact.
3. Reboot the two processes on their copies. Start process 2 and node 1, and send that node a payment.

Expected: node 1 refuses the payment, or its balance includes that of step 2.
Duration: about 30 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

NAMES = ("witness-0", "witness-1")

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1, min_copies=2)
    with cluster.pause_processes("node-0"):
        cluster.stop_process("node-1")
        cluster.stop_process("witness-2")
        cluster.save_snapshots(*NAMES)
    first_reply = cluster.append_payment(0, 100)
    time.sleep(5)
    cluster.stop_process("node-0")
    if IS_CONTROL:
        cluster.save_snapshots(*NAMES)
    for name in NAMES:
        cluster.stop_process(name, delete_marker=True)
    cluster.restore_snapshots(*NAMES)
    for index in range(3):
        cluster.start_witness(index)
    cluster.start_node(1)
    reply = cluster.try_payment(1, 10, 15)

report_result(
    "an error, or balance 111",
    f"balance {reply.balances[0]} at offset {reply.first_offset}, after balance 101 at offset {first_reply.first_offset}"
    if reply
    else "an error",
    not reply or reply.balances[0] == 111,
)
