# Covered by: survivor_that_only_lacks_the_store_is_not_given_up
"""A survivor that only waits for the witness store makes `cluster recover` advise --accept-data-loss.

Steps, on 2 nodes with 1 group and default settings:
1. Cut the rack link. Node 0 acknowledges a payment alone.
2. Cut node 0 off from the witness for 30 s. --control omits that.
3. Run `cluster recover --keep-node` for each node, without --accept-data-loss. End the cuts, and read the balance.

Expected: neither command advises a loss, since both disks are intact and the group resumes by itself. Duration: about 50 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    for node_id in range(2):
        cluster.set_cuts(node_id, peers=True)
    balance = cluster.append_payment(0, 100).balances[0]
    cluster.set_cuts(0, peers=True, witness=not IS_CONTROL)
    time.sleep(30)
    cluster.run_cluster_command("status", check=False)
    errors = [
        cluster.run_cluster_command("recover", "--group", 0, "--keep-node", node_id, check=False).stderr
        for node_id in range(2)
    ]
    for node_id in range(2):
        cluster.set_cuts(node_id)
    assert cluster.read_balance(0) == (1, balance), "the group has not resumed after the cuts"

report_result("no advice of --accept-data-loss", errors, not any("--accept-data-loss" in error for error in errors))
