# Covered by: node_that_starts_on_a_store_without_a_term_waits_for_a_new_record_of_another
"""`finalize-upgrade` accepts a CAS service of 0.5.0, whose restore the nodes then cannot detect, so two writes get one offset.

Steps:
1. Start 2 nodes with 1 group on $TWINLOG_0_5, and restart the nodes with this release. --control also restarts the CAS processes with it.
2. Run `finalize-upgrade`. The script passes if that names a witness process and changes nothing.
3. Kill node 1 and CAS process 2, and copy the directories of the other two processes.
4. Node 0 fences node 1, and acknowledges a payment. It is killed 5 s later, with its disk intact.
5. Reboot the two processes on their copies. Start process 2 and node 1, and send that node a payment.

Expected: a refusal in step 2 or 5, or a balance that includes the payment of step 4. Duration: about 50 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import TWINLOG, find_binary, report_result

NAMES = ("witness-0", "witness-1")
EXPECTED = "a refusal, or balance 111"

with FaultCluster(binary=find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_led_by_node_0()
    for node_id in range(2):
        cluster.stop_process(f"node-{node_id}")
        cluster.binaries[f"node-{node_id}"] = TWINLOG
        cluster.start_node(node_id)
        assert cluster.wait_until_paired(40), f"the group is not paired after the upgrade of node {node_id}"
    for index in range(3 if IS_CONTROL else 0):
        cluster.stop_process(f"witness-{index}")
        cluster.binaries[f"witness-{index}"] = TWINLOG
        cluster.start_witness(index)
        time.sleep(3)
    result = cluster.run_cluster_command("finalize-upgrade", binary=TWINLOG, check=IS_CONTROL)
    if result.returncode:
        report_result(EXPECTED, result.stderr, "witness process" in result.stderr)
    time.sleep(5)

    cluster.append_payment(0, 1, min_copies=2)
    with cluster.pause_processes("node-0"):
        cluster.stop_process("node-1")
        cluster.stop_process("witness-2")
        cluster.save_snapshots(*NAMES)
    first_reply = cluster.append_payment(0, 100)
    time.sleep(5)
    cluster.stop_process("node-0")
    for name in NAMES:
        cluster.stop_process(name, delete_marker=True)
    cluster.restore_snapshots(*NAMES)
    for index in range(3):
        cluster.start_witness(index)
    cluster.start_node(1)
    reply = cluster.try_payment(1, 10, 15)

report_result(
    EXPECTED,
    f"balance {reply.balances[0]} at offset {reply.first_offset}, after balance 101 at offset {first_reply.first_offset}"
    if reply
    else "an error",
    not reply or reply.balances[0] == 111,
)
