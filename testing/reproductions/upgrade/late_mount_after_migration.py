"""After `twinlog migrate`, a node joins on a bare mount point, because releases 0.1 and 0.2 record no directory.

The script runs in its own mount namespace, so it needs root or user namespaces. A bind mount is the disk.

Steps:
1. Start 2 nodes of release 0.1.0 with 1 group. The data of node 0 is on a mounted disk. Stop and migrate them.
2. Start the current release before the disk is mounted. With --control it is mounted.
3. Run `finalize-upgrade`. If the group becomes paired, kill node 1, and append on node 0 alone.
4. Restart both nodes with the disk mounted, and read the balance.

Expected: node 0 exits in step 3, or else the balance includes every acknowledged payment.
Duration: about 20 s. Needs $TWINLOG_0_1.
"""

import subprocess

from rollback_support import IS_CONTROL, FaultCluster, enter_mount_namespace
from support import TWINLOG, find_binary, report_result, wait_until

enter_mount_namespace()
with FaultCluster(binary=find_binary("TWINLOG_0_1")) as cluster:
    data_directory, disk_directory = cluster.directory / "node-0", cluster.directory / "disk"
    mount_command = ["mount", "--bind", disk_directory, data_directory]
    data_directory.mkdir()
    disk_directory.mkdir()
    subprocess.check_call(mount_command)
    try:
        cluster.start_led_by_node_0()
        reply = cluster.append_payment(0, 1)
        with cluster.pause_processes(*cluster.processes):
            for name in list(cluster.processes):
                cluster.stop_process(name, delete_marker=name == "node-0")
        cluster.binary = TWINLOG
        for node_id in range(2):
            cluster.run_command("migrate", "--data-dir", cluster.directory / f"node-{node_id}").check_returncode()
        if not IS_CONTROL:
            subprocess.check_call(["umount", data_directory])
        for index in range(3):
            cluster.start_witness(index)
        for node_id in range(2):
            cluster.start_node(node_id)

        def finalize_upgrade():
            cluster.run_cluster_command("finalize-upgrade", check=False)
            return cluster.get_status().get("format_version", 0) > 6

        assert wait_until(finalize_upgrade, 30), "the upgrade is not finalized after 30 s"
        wait_until(lambda: cluster.processes["node-0"].poll() is not None or cluster.wait_until_paired(1), 30)
        if cluster.processes["node-0"].poll() is None:
            cluster.stop_process("node-1")
            reply = cluster.append_payment(0, 100)
        cluster.cut_power("node-0", "node-1")
        if not IS_CONTROL:
            subprocess.check_call(mount_command)
        for node_id in range(2):
            cluster.start_node(node_id)
        state = cluster.read_balance(1)
        cluster.print_log_lines("a mount has changed")
    finally:
        cluster.stop_process("node-0")
        subprocess.run(["umount", data_directory])

expected = (reply.header.generation, reply.balances[0])
report_result(f"(generation, balance) {expected}", f"(generation, balance) {state}", state == expected)
