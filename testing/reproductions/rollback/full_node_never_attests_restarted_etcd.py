# Covered by: node_without_further_writes_attests_only_a_store_with_its_last_record
"""A node with a full disk writes no record, so it never attests a restarted etcd, and its peer waits forever.

Steps, on 2 nodes with 1 group, etcd and default settings:
1. Fill the disk of node 1. --control omits that. Node 0 acknowledges a payment.
2. Cut the power of node 0 and etcd, and start both again. With --site, node 1 loses power too.

Expected: the group serves the payment, since every process runs. Duration: about 60 s. Needs etcd.
"""

import sys
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_etcd()
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.set_faults(1, {"disk": {"full": not IS_CONTROL}})
    for _ in range(5):
        balance = cluster.append_payment(0, 100).balances[0]
        time.sleep(1)
    node_ids = [0, 1] if "--site" in sys.argv else [0]
    cluster.cut_power("etcd", *(f"node-{node_id}" for node_id in node_ids))
    cluster.start_etcd()
    for node_id in node_ids:
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 45)
    cluster.run_cluster_command("status", check=False)
    cluster.print_log_lines("witness store has restarted")

report_result(f"(generation, balance) is (1, {balance})", state, state == (1, balance))
