# Covered by: repair_sets_no_field_of_format_version_6_before_it
"""During an upgrade, the new `cluster recover` and `credits repair` cannot replay a credit on a node of release 0.5.0.

Steps, on 4 nodes of $TWINLOG_0_5 with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Upgrade the nodes of rack a. --control also upgrades those of rack b. The format version stays 5.
2. Kill node 1. Pay 30 from group 1 to group 0, whose tail is in rack a.
3. Rack a loses its disks. Start nodes 1 and 2. With the new command, recover group 0 from node 1.
4. Run `credits repair`, and start node 0.

Expected: the credit is replayed, and the trial balance is 0. Duration: about 30 s.
"""

import shutil
import time

from ledger_support import create_transfer
from support import IS_CONTROL, TWINLOG, append_with_retries, find_binary, log_pb2, report_result
from upgrade_support import MixedCluster


def run_step(command):
    result = cluster.run_command(*command.split(), binary=TWINLOG)
    print(f"$ twinlog {command}\n{result.stdout}{result.stderr}[exit status {result.returncode}]")
    return result


with MixedCluster(4, binary=find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_cluster(2)
    for node_id in range(4):
        cluster.run_command("cluster", "move-group", node_id // 2, "--to", node_id)
    for node_id in range(4) if IS_CONTROL else (0, 2):
        cluster.terminate_process(f"node-{node_id}")
        cluster.start_node(node_id, binary=TWINLOG)
        assert cluster.wait_until_paired(30), f"the groups are not paired after the upgrade of node {node_id}"
    cluster.stop_process("node-1")
    time.sleep(3)
    request = create_transfer(b"order-1", 1, b"bank", [(0, b"shop", 30)])
    request.credit_wait_ms = 4000
    reply = append_with_retries(cluster.create_stubs(), request, attempt_timeout_s=5)
    assert list(reply.credit_states) == [log_pb2.CREDIT_STATE_APPLIED], "the credit is not applied"
    time.sleep(2)
    for node_id in (0, 2):
        cluster.stop_process(f"node-{node_id}", delete_marker=True)
    for node_id in (0, 2):
        shutil.rmtree(cluster.directory / f"node-{node_id}")
    for node_id in (1, 2):
        cluster.start_node(node_id)
    time.sleep(4)
    recovery = run_step("cluster recover --group 0 --keep-node 1 --stopped-node 0 --accept-data-loss")
    repair = run_step("credits repair")
    cluster.start_node(0)
    assert cluster.wait_until_paired(30), "the groups are not paired after the recovery"
    trial_balance = int(run_step("scan --all --summary --timeout 30s").stdout.split()[-1])

report_result(
    "both commands exit with 0, and the trial balance is 0",
    f"they exit with {recovery.returncode} and {repair.returncode}, and the trial balance is {trial_balance}",
    (recovery.returncode, repair.returncode, trial_balance) == (0, 0, 0),
)
