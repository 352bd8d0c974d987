# Covered by: credits_wait_for_a_holder_that_may_have_the_lost_balances
"""Before `finalize-upgrade`, a lost holder of a lost range cannot be removed: three commands each require another.

Steps, on 4 nodes with one group. storage.checkpoint_mb=4 only shortens step 2:
1. Create the cluster with 0.6.0, and upgrade every process. Do not finalize.
2. Cut the racks. Send a payment with its tail on node 2, and 9 MB. Flip one bit in the survivor's block with the payment,
   which --control leaves out.
3. Node 2 fails for good. Heal the cut, and wait for the pairing.
4. Run `remove-node 2`, follow the advice of its error, and run `finalize-upgrade`.

Expected: the upgrade is finalized. Duration: about 60 s.
"""

import os
import shutil
import time

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import TWINLOG, create_payment, find_binary, log_pb2, report_result, wait_until

MEMO = b"memo of the protected payment"

with DiskCluster(4, ["shard.preferred_rack=rack-a", "storage.checkpoint_mb=4"]) as cluster:
    cluster.binary = find_binary("TWINLOG_0_6")
    cluster.start_led_by_node_0()
    cluster.binary = TWINLOG
    for node_id in cluster.node_ids:
        cluster.stop_process(f"node-{node_id}")
        cluster.start_node(node_id)
        time.sleep(1)
        assert cluster.wait_until_paired(30), f"the group is not paired 30 s after the upgrade of node {node_id}"
    for index in range(3):
        cluster.stop_process(f"witness-{index}")
        cluster.start_witness(index)
        time.sleep(2)
    cluster.run_cluster_command("move-leader", 0, "--to", 0)

    cluster.set_rack_cut(True)
    assert wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 20), "no tail protects the group after 20 s"
    payment = create_payment(0, delta=500)
    payment.records.add(value=MEMO)
    assert cluster.call_with_retries("Append", payment, node_ids=[0]).tail_protected, "no tail has the payment"
    for _ in range(10):
        filler = log_pb2.AppendRequest(
            group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}]
        )
        cluster.call_with_retries("Append", filler, node_ids=[0])
    assert wait_until(lambda: cluster.get_metrics(0)["storage_checkpoints_total"], 20), "node 0 has no checkpoint"
    time.sleep(1)
    (path,) = (path for path in (cluster.directory / "node-0").glob("*.data") if MEMO in path.read_bytes())
    if not IS_CONTROL:
        flip_bit(path, path.read_bytes().index(MEMO))

    cluster.stop_process("node-2")
    cluster.set_rack_cut(False)
    assert cluster.wait_until_paired(60), "the group is not paired after 60 s"
    lost_offsets = [lost["offsets"] for lost in cluster.get_status()["lost_records"]]
    assert lost_offsets or IS_CONTROL, "the status lists no lost records"

    result = cluster.run_cluster_command("remove-node", 2, "--stall-timeout", "10s", check=False)
    assert (result.returncode == 0) == IS_CONTROL, "only the possible source of a lost range must be kept"
    if not IS_CONTROL and "empty disk" in result.stderr:
        shutil.rmtree(cluster.directory / "node-2")
        cluster.start_node(2)
        cluster.run_cluster_command("remove-node", 2, "--stall-timeout", "30s", check=False)
        cluster.stop_process("node-2")
    exit_status = cluster.run_cluster_command("finalize-upgrade", check=False).returncode

report_result("finalize-upgrade exits with 0", f"finalize-upgrade exits with {exit_status}", exit_status == 0)
