# Covered by: copy_below_the_mount_point_is_refused_without_the_store
"""After `rebuild-store` from a node that missed a mount change, a node runs on the copy below its mount point.

The script runs in its own mount namespace, so it needs root or user namespaces. A bind mount is the disk.

Steps:
1. Start 2 nodes with 1 group. Stop node 1, unless --control is given. Copy the data of node 0 to a disk that is mounted
   at the same path.
2. Stop node 1, and append on node 0 alone.
3. The site loses power, and the store its data. Start node 1, and run `rebuild-store`.
4. Start node 0 before its disk is mounted. If node 0 exits, mount it and start it again.
5. Run `rebuild-store --disks-are-current`, since nobody has restored a disk. Read the balance.

Expected: the balance includes every acknowledged payment.
Duration: about 30 s.
"""

import shutil
import subprocess
import time

from rollback_support import IS_CONTROL, WITNESS_NAMES, FaultCluster, enter_mount_namespace
from support import report_result, wait_until

enter_mount_namespace()
with FaultCluster() as cluster:
    data_directory, disk_directory = cluster.directory / "node-0", cluster.directory / "disk"
    mount_command = ["mount", "--bind", disk_directory, data_directory]
    try:
        cluster.start_led_by_node_0()
        cluster.append_payment(0, 1)
        if not IS_CONTROL:
            cluster.cut_power("node-1")
            cluster.append_payment(0, 1)
        cluster.processes["node-0"].terminate()
        cluster.processes["node-0"].wait(30)
        shutil.copytree(data_directory, disk_directory)
        subprocess.check_call(mount_command)
        cluster.start_node(0)
        cluster.append_payment(0, 1)
        time.sleep(8)
        cluster.cut_power("node-1")
        reply = cluster.append_payment(0, 10)
        cluster.cut_power("node-0", *WITNESS_NAMES)
        subprocess.check_call(["umount", data_directory])
        if globals().get("LACKS_MOVE_RECORD"):
            for path in cluster.directory.glob(".twinlog-*.mount"):
                path.unlink()
        for index, name in enumerate(WITNESS_NAMES):
            shutil.rmtree(cluster.directory / name)
            cluster.start_witness(index)
        cluster.start_node(1)
        time.sleep(3)
        cluster.run_cluster_command("rebuild-store", "--timeout", "1s", check=False)
        cluster.start_node(0)
        if wait_until(lambda: cluster.processes["node-0"].poll() is not None, 6):
            print("node 0 has exited on the copy below its mount point")
            subprocess.check_call(mount_command)
            cluster.start_node(0)
            time.sleep(3)
        cluster.run_cluster_command("rebuild-store", "--disks-are-current", "--timeout", "15s", check=False)
        state = cluster.read_balance(1)
    finally:
        cluster.stop_process("node-0")
        subprocess.run(["umount", "--quiet", data_directory])

report_result(f"balance {reply.balances[0]}", f"(generation, balance) {state}", state[1] == reply.balances[0])
