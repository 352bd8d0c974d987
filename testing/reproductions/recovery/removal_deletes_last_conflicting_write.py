"""A returning replica of a moved group is deleted, if only its last acknowledged append contradicts the group's log.

Steps:
1. Start 4 nodes with 1 group on nodes 0 and 1. Node 0 fences node 1, and its disk is copied.
   Node 2 is paused meanwhile, because a tail on it would show the copy.
2. Node 0 loses the witness, and logs 1 payment. Node 1 rejoins, so that the pair acknowledges it. No later append stores its commit.
3. Both lose power. Node 0 starts on the copy, and acknowledges another payment. This is a documented window.
   The nodes 2 and 3 are paused meanwhile, because the WAL position that they keep would show the copy.
4. Move the replica of node 1 to node 3. With --control, this step is left out.
5. Start node 1, and print its records 8 s later.

Expected: "If the group has moved meanwhile, the returning replica is archived" (guarantees.md).
Duration: about 30 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster(4) as cluster, ThreadPoolExecutor() as executor:
    cluster.start_led_by_node_0()
    with cluster.pause_processes("node-1", "node-2"):
        cluster.append_payment(0, 1)
        cluster.set_cuts(0, witness=True)
        cluster.save_snapshots("node-0")
        payment = executor.submit(cluster.append_payment, 0, 100)
        time.sleep(0.3)
    payment.result()
    cluster.cut_power("node-0", "node-1")
    cluster.restore_snapshots("node-0")
    cluster.set_cuts(0)
    with cluster.pause_processes("node-2", "node-3"):
        cluster.start_node(0)
        cluster.append_payment(0, 7)
    if not IS_CONTROL:
        cluster.run_cluster_command("move-group", 0, "--to", 3)
    record_count = cluster.count_records_after_return(1)

report_result("node 1 keeps its records", f"node 1 has {record_count} records", record_count >= 2)
