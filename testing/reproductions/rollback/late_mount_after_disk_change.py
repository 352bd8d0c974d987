# Covered by: node_replaces_its_former_mount_in_the_metadata
"""The metadata keeps a node's former mount until the next edit, so after `rebuild-store` the node runs on its bare mount point.

The script runs in its own mount namespace, so it needs root or user namespaces. A bind mount is the disk.

Steps:
1. Start 2 nodes with 1 group. Move the data of node 0 to a disk that is mounted at the same path.
   With --control an edit of the metadata follows.
2. Power off node 0. The store is lost, and the operator runs `rebuild-store`.
3. Start node 0 before its disk is mounted.
4. If it runs: pair the group by step 4 of operations.md#lost-witness-store, mount the disk, kill node 1, and append on node 0 alone.
5. Restart both nodes with the disk mounted, recover the group if step 4 has not, and read the balance.

Expected: node 0 exits in step 3, or else the balance includes every acknowledged payment.
Duration: about 45 s.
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
        cluster.start_led_by_node_0()
        cluster.processes["node-0"].terminate()
        cluster.processes["node-0"].wait(30)
        for path in data_directory.iterdir():
            shutil.move(path, disk_directory)
        subprocess.check_call(mount_command)
        cluster.start_node(0)
        assert cluster.wait_until_paired(30), "the group is not paired 30 s after the move of the directory"
        if IS_CONTROL:
            cluster.run_cluster_command("retention", "--idempotency-window", "30d")
        cluster.append_payment(0, 1)
        time.sleep(1)
        cluster.cut_power("node-0")
        subprocess.check_call(["umount", data_directory])
        reply = cluster.append_payment(1, 10)
        cluster.cut_power(*WITNESS_NAMES)
        for index, name in enumerate(WITNESS_NAMES):
            shutil.rmtree(cluster.directory / name)
            cluster.start_witness(index)
        time.sleep(3)
        cluster.run_cluster_command("rebuild-store", "--timeout", "3s", check=False)
        cluster.start_node(0)
        has_exited = wait_until(lambda: cluster.processes["node-0"].poll() is not None, 6)
        print(f"node 0 has exited on the bare mount point: {has_exited}")
        if not has_exited:
            cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 1, "--accept-data-loss")
        is_paired = not has_exited and cluster.wait_until_paired(30)
        subprocess.check_call(mount_command)
        if is_paired:
            cluster.stop_process("node-1")
            reply = cluster.try_payment(0, 100, 10) or reply
        for node_id in range(2):
            cluster.stop_process(f"node-{node_id}")
            cluster.start_node(node_id)
        if has_exited:
            time.sleep(3)
            cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 1, "--accept-data-loss")
        state = cluster.read_balance(1)
        print("exit status of node 0 on its real disk:", cluster.processes["node-0"].poll())
    finally:
        cluster.stop_process("node-0")
        subprocess.run(["umount", data_directory])

report_result(f"balance {reply.balances[0]}", f"(generation, balance) {state}", state[1] == reply.balances[0])
