# Covered by: displaced_holder_supports_the_survivor_and_a_rolled_back_one_does_not
"""After a rack has run on old disks by mistake, the holder treats its current tail as rolled back, so the survivor never resumes.

Steps, on 4 nodes with one group and default settings:
1. Copy the disks of rack-a. Kill rack-b, and send a payment, which node 0 acknowledges with a tail on node 2.
2. Reboot rack-a onto the copies, and let it run for 8 s. It serves nothing. --control leaves node 2 on its current disk.
3. Reboot rack-a onto its current disks, and start rack-b.

Expected: the group resumes by itself with the payment, in generation 1. Duration: about 50 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

RACK_A_IDS, RACK_B_IDS = (0, 2), (1, 3)
RACK_A_NAMES = [f"node-{node_id}" for node_id in RACK_A_IDS]
SWAPPED_NAMES = RACK_A_NAMES[:1] if IS_CONTROL else RACK_A_NAMES


def reboot_onto_other_disks(cluster):
    """Exchanges the data directory of each of SWAPPED_NAMES with its snapshot."""
    cluster.cut_power(*RACK_A_NAMES)
    for name in SWAPPED_NAMES:
        data_path, snapshot_path = cluster.directory / name, cluster.directory / f"{name}-snapshot"
        temporary_path = data_path.rename(cluster.directory / "exchanged")
        snapshot_path.rename(data_path)
        temporary_path.rename(snapshot_path)
    for node_id in RACK_A_IDS:
        cluster.start_node(node_id)


with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 100)
    cluster.save_snapshots(*SWAPPED_NAMES)
    time.sleep(2)
    for node_id in RACK_B_IDS:
        cluster.stop_process(f"node-{node_id}")
    cluster.append_payment(0, 10)
    time.sleep(2)
    reply = cluster.append_payment(0, 1)
    assert reply.tail_protected, f"the payment is not protected by a tail: {reply}"

    reboot_onto_other_disks(cluster)
    state = cluster.read_balance(0, 8)
    assert isinstance(state, str), f"the old copy of node 0 serves {state}"
    reboot_onto_other_disks(cluster)
    for node_id in RACK_B_IDS:
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 25)
    cluster.run_cluster_command("status", check=False)

report_result(f"(generation, balance) = (1, {reply.balances[0]})", state, state == (1, reply.balances[0]))
