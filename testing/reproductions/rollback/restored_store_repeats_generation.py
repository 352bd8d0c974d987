# Covered by: generation_is_the_time_for_every_kept_replica
"""After a restore of the store that no node can detect, `recover` uses a generation a second time.

Steps:
1. Start 2 nodes with 1 group on etcd. Empty both disks, and back etcd up. Recover the group on node 0, and append.
2. Empty both disks again. Restore etcd, unless --control is set. Recover the group on node 1, and append.

With --keep-disk no disk is emptied. Each recovery attests that the other node is stopped, and node 1 starts again in step 2.

Expected: the second generation is higher than the first.
Duration: about 30 s.
"""

import shutil
import sys
import time

from rollback_support import IS_CONTROL, FaultCluster, replace_directory
from support import report_result

KEEPS_DISK = "--keep-disk" in sys.argv

with FaultCluster(node_flags=["--set", "witness.trust_restarted_store=true"] * KEEPS_DISK) as cluster:

    def recover_on_node(keep_node_id, source_name, target_name):
        """Copies the store while no node runs, and returns the generation after a recovery."""
        for name in list(cluster.processes):
            cluster.stop_process(name, delete_marker=True)
        replace_directory(cluster.directory / source_name, cluster.directory / target_name)
        cluster.start_etcd()
        for node_id in range(2):
            if not KEEPS_DISK:
                shutil.rmtree(cluster.directory / f"node-{node_id}")
            if not KEEPS_DISK or node_id == keep_node_id:
                cluster.start_node(node_id)
        time.sleep(8)
        flags = ["--stopped-node", 1 - keep_node_id] if KEEPS_DISK else []
        cluster.run_cluster_command("recover", "--group", 0, "--keep-node", keep_node_id, "--accept-data-loss", *flags)
        return cluster.append_payment(keep_node_id, 1).header.generation

    cluster.start_etcd()
    time.sleep(2)
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    first = recover_on_node(0, "etcd", "backup")
    second = recover_on_node(1, *(("etcd", "backup") if IS_CONTROL else ("backup", "etcd")))

report_result("two ascending generations", f"the generations {first} and {second}", first < second)
