# Covered by: former_disk_is_refused_without_the_store_and_an_outdated_move_record_refuses_nothing
"""After a move off a mount, nothing records the move, so a node runs on its former disk after `rebuild-store`.

This is late_mount_after_outdated_rebuild in the other direction. The script runs in its own mount namespace, so it needs
root or user namespaces. A bind mount is the former disk, and the data moves to the file system of $TMPDIR. The fault
exists only if that is the root file system, or if the node may not write the parent of its mount point.

Steps:
1. Start 2 nodes with 1 group, node 0 on a mounted disk. Stop node 1, unless --control is given. Unmount the disk, and
   copy its data to the same path.
2. Stop node 1, and append on node 0 alone.
3. The site loses power, and the store its data. The boot mounts the former disk again.
4. Start node 1, and run `rebuild-store`. Start node 0. If it exits, unmount the disk and start it again.
5. Run `rebuild-store --disks-are-current`, since nobody has restored a disk. Read the balance.

Expected: the balance includes every acknowledged payment. Duration: about 30 s.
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
    data_directory.mkdir()
    disk_directory.mkdir()
    try:
        subprocess.check_call(mount_command)
        cluster.start_led_by_node_0()
        cluster.append_payment(0, 1)
        if not IS_CONTROL:
            cluster.cut_power("node-1")
            cluster.append_payment(0, 1)
        cluster.processes["node-0"].terminate()
        cluster.processes["node-0"].wait(30)
        subprocess.check_call(["umount", data_directory])
        shutil.copytree(disk_directory, data_directory, dirs_exist_ok=True)
        cluster.start_node(0)
        cluster.append_payment(0, 1)
        time.sleep(8)
        cluster.cut_power("node-1")
        reply = cluster.append_payment(0, 10)
        cluster.cut_power("node-0", *WITNESS_NAMES)
        subprocess.check_call(mount_command)
        for index, name in enumerate(WITNESS_NAMES):
            shutil.rmtree(cluster.directory / name)
            cluster.start_witness(index)
        cluster.start_node(1)
        time.sleep(3)
        cluster.run_cluster_command("rebuild-store", "--timeout", "1s", check=False)
        cluster.start_node(0)
        if wait_until(lambda: cluster.processes["node-0"].poll() is not None, 6):
            print("node 0 has exited on its former disk")
            subprocess.check_call(["umount", data_directory])
            cluster.start_node(0)
            time.sleep(3)
        cluster.run_cluster_command("rebuild-store", "--disks-are-current", "--timeout", "15s", check=False)
        state = cluster.read_balance(1)
    finally:
        cluster.stop_process("node-0")
        subprocess.run(["umount", "--quiet", data_directory])

report_result(f"balance {reply.balances[0]}", f"(generation, balance) {state}", state[1] == reply.balances[0])
