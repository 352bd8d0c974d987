"""At its first start after release 0.4.0, a node that was added with `add-node` still runs on a bare mount point.

The script runs in its own mount namespace. A bind mount is the disk.

Steps:
1. Start 2 nodes of release 0.4.0 with 1 group. Add node 2, whose data is on a mounted disk, and move node 0's replica there.
2. Cut the power of node 2, send a payment, and migrate the cluster. With --control, node 2 then runs once on its disk.
   Start node 2 before the disk is mounted.
3. If it runs: wait until the group is paired, mount the disk, kill node 1, and append on node 2 alone.
4. Restart both nodes with the disk mounted, and read the balance.

Expected: node 2 exits in step 2, or else the balance includes every acknowledged payment.
Duration: about 45 s.
"""

import subprocess
import time

from rollback_support import IS_CONTROL, FaultCluster, enter_mount_namespace
from support import find_binary, report_result, wait_until

enter_mount_namespace()
with FaultCluster(binary=find_binary("TWINLOG_0_4")) as cluster:
    data_directory, disk_directory = cluster.directory / "node-2", cluster.directory / "disk"
    mount_command = ["mount", "--bind", disk_directory, data_directory]
    data_directory.mkdir()
    disk_directory.mkdir()
    subprocess.check_call(mount_command)
    try:
        cluster.start_led_by_node_0()
        cluster.endpoints.append(f"{cluster.host}:{cluster.CLIENT_PORT + 2}")
        cluster.start_node(2)
        time.sleep(2)
        cluster.run_cluster_command("add-node", cluster.endpoints[2], "--no-rebalance")
        cluster.run_cluster_command("drain-node", 0)
        time.sleep(3)
        assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
        cluster.cut_power("node-2")
        reply = cluster.append_payment(1, 1)
        cluster.migrate_cluster(stopped_node_id=2)
        if IS_CONTROL:
            cluster.start_node(2)
            time.sleep(3)
            assert cluster.wait_until_paired(30), "the migrated group is not paired after 30 s"
            cluster.cut_power("node-2")
        subprocess.check_call(["umount", data_directory])
        cluster.start_node(2)
        time.sleep(2)
        cluster.run_cluster_command("finalize-upgrade", check=False)  # An empty node joins only after this.
        has_exited = wait_until(lambda: cluster.processes["node-2"].poll() is not None, 6)
        print(f"node 2 has exited on the bare mount point: {has_exited}")
        is_paired = not has_exited and cluster.wait_until_paired(30)
        subprocess.check_call(mount_command)
        if is_paired:
            cluster.stop_process("node-1")
            reply = cluster.try_payment(2, 100, 10) or reply
        for node_id in (2, 1):
            cluster.stop_process(f"node-{node_id}")
            cluster.start_node(node_id)
        state = cluster.read_balance(1)
        print("exit status of node 2 on its real disk:", cluster.processes["node-2"].poll())
        cluster.print_log_lines("mount has changed")
    finally:
        cluster.stop_process("node-2")
        subprocess.run(["umount", data_directory])

expected = (reply.header.generation, reply.balances[0])
report_result(f"(generation, balance) {expected}", f"(generation, balance) {state}", state == expected)
