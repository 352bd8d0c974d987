"""A returning replica whose committed entries contradict the group's log is deleted, if the group has moved meanwhile.

Steps:
1. Start 4 nodes with 1 group on nodes 0 and 1. Node 0 fences node 1, and its disk is copied.
   Nodes 2 and 3 are down until step 3, because a tail or a WAL position on them would show the copy.
2. Both nodes lose the witness. Node 1 rejoins, and the pair acknowledges 3 payments.
3. Both lose power. Node 0 starts on the copy, and acknowledges another payment. This is a documented window.
4. Move the replica of node 1 to node 3. With --control, this step is left out.
5. Start node 1, and print its records 8 s later.

Expected: "The peer has them, and a replica stops when they meet. Neither copy is overwritten" (guarantees.md).
Duration: about 30 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.set_cuts(1, witness=True)
    for node_id in (2, 3):
        cluster.stop_process(f"node-{node_id}")
    with cluster.pause_processes("node-1"):
        cluster.append_payment(0, 1)
        cluster.set_cuts(0, witness=True)
        time.sleep(0.3)
        cluster.save_snapshots("node-0")
    for _ in range(3):
        cluster.append_payment(0, 100)
    time.sleep(1)
    cluster.cut_power("node-0", "node-1")
    cluster.restore_snapshots("node-0")
    for node_id in (0, 1):
        cluster.set_cuts(node_id)
    for node_id in (2, 3, 0):
        cluster.start_node(node_id)
    cluster.append_payment(0, 7)
    if not IS_CONTROL:
        cluster.run_cluster_command("move-group", 0, "--to", 3)
    record_count = cluster.count_records_after_return(1)

report_result("node 1 keeps its records", f"node 1 has {record_count} records", record_count >= 3)
