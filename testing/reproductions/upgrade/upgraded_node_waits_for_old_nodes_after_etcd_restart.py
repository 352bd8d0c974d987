# Covered by: node_needs_no_attestation_before_format_version_6
"""During the upgrade, a node that starts on a restarted etcd waits forever, because nodes of 0.5.0 attest nothing.

Steps, on 4 nodes with 8 groups, etcd and default settings:
1. Start the cluster with $TWINLOG_0_5. Restart node 0 with the new release. --control also restarts node 2 with it.
2. Cut the power of all nodes and etcd. Start all of them again.
   With --one-machine, only node 0 and etcd lose power.

Expected: all groups are paired again without an operator. Duration: about 60 s. Needs etcd.
"""

import sys
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import TWINLOG, find_binary, report_result

with FaultCluster(4, binary=find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_etcd()
    cluster.start_cluster(8, has_cas_service=False)
    for node_id in [0, 2] if IS_CONTROL else [0]:
        cluster.processes[f"node-{node_id}"].terminate()
        cluster.processes[f"node-{node_id}"].wait(30)
        cluster.binaries[f"node-{node_id}"] = TWINLOG
        cluster.start_node(node_id)
        assert cluster.wait_until_paired(30), f"the groups are not paired after the upgrade of node {node_id}"
    time.sleep(5)

    node_ids = [0] if "--one-machine" in sys.argv else range(4)
    cluster.cut_power("etcd", *(f"node-{node_id}" for node_id in node_ids))
    cluster.start_etcd()
    for node_id in node_ids:
        cluster.start_node(node_id)
    is_paired = cluster.wait_until_paired(45)
    groups = cluster.get_status()["groups"]
    cluster.print_log_lines("witness store has restarted")

report_result("8 paired groups within 45 s", groups, is_paired)
