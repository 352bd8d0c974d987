"""Aims one fault at a survivor or its holder during a rack cut, and checks the recorded history.

    TWINLOG=target/release/twinlog PYTHONPATH=testing/reproductions/support python3 scripts/tail-faults/run.py FAULT TARGET

A run takes about 30 s. The exit status is that of a reproduction. Unavailable groups are reported, and are no violation.
"""

import argparse
import functools
import random
import time

from cut_cluster import OTHER_RACK, SURVIVOR, CutCluster, get_status
from rollback_support import create_cut_rule, flip_bit
from support import report_result


def try_takeover(cluster, node_id):
    """Reconnects the other rack to all nodes but node_id and SURVIVOR, and runs `recover` without --accept-data-loss."""
    cluster.wait_for_service("fault", 2)
    cluster.heal_cluster({node_id, SURVIVOR})
    for other_id in OTHER_RACK:
        cluster.list_replicas(other_id)
    cluster.recover_groups(cluster.peers)
    cluster.write_all_groups()
    cluster.wait_for_service("takeover")


def kill_node(cluster, node_id, is_reboot=False):
    cluster.stop_process(f"node-{node_id}", delete_marker=is_reboot)
    try_takeover(cluster, node_id)


def kill_without_operator(cluster, node_id):
    cluster.stop_process(f"node-{node_id}")
    cluster.heal_cluster([node_id])
    cluster.write_all_groups()
    cluster.wait_for_service("fault")


def pause_node(cluster, node_id):
    with cluster.pause_processes(f"node-{node_id}"):
        try_takeover(cluster, node_id)
    cluster.wait_for_service("resumed")


def cut_node(cluster, node_id, peers, witness):
    other_ids = {0, 2, 4} - {node_id} if peers else set()
    cluster.cut_links(node_id, other_ids, witness=witness)
    try_takeover(cluster, node_id)


def fill_disk(cluster, node_id):
    cluster.cut_links(node_id, disk={"full": True})
    try_takeover(cluster, node_id)


def kill_then_wipe_survivor(cluster, node_id):
    """The holder node_id stays down, and the survivor is lost once it has filled another."""
    cluster.stop_process(f"node-{node_id}")
    cluster.wait_for_service("fault")
    cluster.wait_for_holder()
    cluster.wipe_node(SURVIVOR)
    try_takeover(cluster, node_id)


def wipe_node(cluster, node_id):
    cluster.wipe_node(node_id)
    cluster.start_node(node_id)
    cluster.wait_for_service("fault", 2)


def restart_node(cluster, node_id, is_graceful=False):
    if is_graceful:
        cluster.processes[f"node-{node_id}"].terminate()
        cluster.processes[f"node-{node_id}"].wait()
    cluster.stop_process(f"node-{node_id}")
    cluster.start_node(node_id)
    cluster.wait_for_service("fault")


def restore_node(cluster, node_id, with_marker):
    cluster.copy_node(node_id)
    cluster.stop_process(f"node-{node_id}", delete_marker=True)
    cluster.restore_snapshots(f"node-{node_id}", with_marker=with_marker)
    cluster.start_node(node_id)
    cluster.wait_for_service("fault", 8)


def restore_beside_killed_survivor(cluster, node_id):
    """The copy of the holder node_id has the idle groups' tails without their first command (T9)."""
    cluster.copy_node(node_id)
    cluster.cut_power(f"node-{node_id}", f"node-{SURVIVOR}")
    cluster.restore_snapshots(f"node-{node_id}", with_marker=True)
    cluster.heal_cluster([SURVIVOR])
    cluster.wait_for_service("fault")
    cluster.heal_cluster()
    if groups := cluster.wait_for_service("survivor started", 8):
        selection = ",".join(map(str, groups))
        cluster.run_cluster_command(
            "recover",
            "--group",
            selection,
            "--keep-node",
            SURVIVOR,
            "--accept-data-loss",
        )


def clone_node(cluster, node_id, with_marker, witness=False, peers=False):
    """A survivor's clone reaches its own rack, and a holder's the other. witness and peers cut the original off."""
    cluster.copy_node(node_id)
    cluster.cut_links(node_id, {0, 2, 4} - {node_id} if peers else (), witness=witness)
    cut_node_ids = OTHER_RACK if node_id == SURVIVOR else (0, 2, 4)
    cluster.start_clone(
        node_id,
        with_marker,
        [create_cut_rule(list(map(cluster.get_peer_address, cut_node_ids)))],
    )
    try_takeover(cluster, node_id)
    peer_ids = [
        peer.node_id for peer in get_status(cluster.clone_address).peers if peer.healthy
    ]
    cluster.notes.append(f"the clone reaches {peer_ids}")
    cluster.cut_links(node_id)
    time.sleep(3)
    cluster.stop_both_copies(node_id)


def corrupt_wal(cluster, node_id, is_last):
    cluster.stop_process(f"node-{node_id}", delete_marker=is_last)
    payments = [
        it
        for it in cluster.history.list_payments(min(cluster.peers))
        if it.reply.tail_protected
    ]
    payment = payments[-1] if is_last else random.choice(payments[-20:])
    flip_bit(*cluster.find_wal_bytes(node_id, payment.payment_id))
    cluster.start_node(node_id)
    cluster.wait_for_service("fault", 8)


def fill_disk_beside_wiped_survivor(cluster, node_id):
    cluster.wipe_node(SURVIVOR)
    cluster.cut_links(node_id, disk={"full": True})
    time.sleep(5)


FAULTS = {
    "kill": kill_node,
    "kill-without-operator": kill_without_operator,
    "reboot": functools.partial(kill_node, is_reboot=True),
    "restart": restart_node,
    "restart-gracefully": functools.partial(restart_node, is_graceful=True),
    "pause": pause_node,
    "cut-peers": functools.partial(cut_node, peers=True, witness=False),
    "cut-witness": functools.partial(cut_node, peers=False, witness=True),
    "isolate": functools.partial(cut_node, peers=True, witness=True),
    "fill-disk": fill_disk,
    "wipe": wipe_node,
    "restore": functools.partial(restore_node, with_marker=False),
    "restore-marker": functools.partial(restore_node, with_marker=True),
    "clone": functools.partial(clone_node, with_marker=False),
    "clone-marker": functools.partial(clone_node, with_marker=True),
    "clone-marker-cut-witness": functools.partial(
        clone_node, with_marker=True, witness=True
    ),
    "clone-marker-isolate": functools.partial(
        clone_node, with_marker=True, witness=True, peers=True
    ),
    "corrupt": functools.partial(corrupt_wal, is_last=False),
    "corrupt-last": functools.partial(corrupt_wal, is_last=True),
    "restore-beside-killed-survivor": restore_beside_killed_survivor,
    "kill-then-wipe-survivor": kill_then_wipe_survivor,
    "fill-disk-beside-wiped-survivor": fill_disk_beside_wiped_survivor,
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("fault", choices=FAULTS)
parser.add_argument("target", choices=("survivor", "holder"))
parser.add_argument(
    "--power-loss",
    action="store_true",
    help="the other rack loses its power instead of its link",
)
parser.add_argument(
    "--then-wipe",
    action="store_true",
    help="wipe the survivor once it reports protection again",
)
parser.add_argument("--set", action="append", default=[], help="a setting of all nodes")
parser.add_argument("--value-bytes", type=int, default=100)
arguments = parser.parse_args()

with CutCluster(arguments.set, arguments.value_bytes) as cluster:
    cluster.start_cut(arguments.power_loss)
    holder = cluster.wait_for_holder()
    FAULTS[arguments.fault](
        cluster, SURVIVOR if arguments.target == "survivor" else holder
    )
    if arguments.then_wipe:
        cluster.wait_for_holder()
        cluster.wipe_node(SURVIVOR)
    violations = cluster.finish_history()

payments = [
    payment
    for group in cluster.peers
    for payment in cluster.history.list_payments(group)
]
read_count = sum(map(len, cluster.history.observations.values())) - len(payments)
counts = f"{len(payments)} payments, {sum(it.reply.tail_protected for it in payments)} protected, {read_count} reads"
report_result(
    "no violation",
    "; ".join([f"violations {violations}", counts, *cluster.notes]),
    not violations,
)
