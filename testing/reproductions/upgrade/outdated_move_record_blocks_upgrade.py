# Covered by: former_disk_is_refused_without_the_store_and_an_outdated_move_record_refuses_nothing
"""An outdated record of a move refuses the node's current directory, although the store names that directory.

The script runs in its own mount namespace, so it needs root or user namespaces. Each disk is a bind mount.

Steps, on 2 nodes with 1 group of release 0.5.0:
1. Upgrade node 0, and move its data onto a mount. --control moves it before the upgrade.
2. Step back to 0.5.0, and move the data onto another mount at the same path.
3. Upgrade node 0 again.

Expected: the group is paired. Duration: about 30 s.
"""

import subprocess
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from support import TWINLOG, find_binary, report_result
from upgrade_support import MixedCluster

OLD_BINARY = find_binary("TWINLOG_0_5")


def restart_node(binary, disk_name=None):
    """Restarts node 0 with binary, on a copy in disk_name if that is given. Returns whether the group pairs."""
    cluster.terminate_process("node-0")
    if disk_name:
        cluster.copy_directory("node-0", disk_name)
        subprocess.run(["umount", "--quiet", data_directory])
        subprocess.check_call(["mount", "--bind", cluster.directory / disk_name, data_directory])
    cluster.start_node(0, binary=binary)
    time.sleep(3)
    return cluster.wait_until_paired(10)


enter_mount_namespace()
with MixedCluster(binary=OLD_BINARY) as cluster:
    data_directory = cluster.directory / "node-0"
    try:
        cluster.start_cluster(1)
        assert restart_node(OLD_BINARY if IS_CONTROL else TWINLOG, "disk-1"), "no pair after the first move"
        assert restart_node(TWINLOG), "no pair after a restart"
        assert restart_node(OLD_BINARY, "disk-2"), "no pair after the second move"
        is_paired = restart_node(TWINLOG)
        last_line = cluster.read_log("node-0").splitlines()[-1]
    finally:
        cluster.stop_process("node-0")
        subprocess.run(["umount", "--quiet", data_directory])

report_result("the group is paired", "the group is paired" if is_paired else f"node 0: {last_line}", is_paired)
