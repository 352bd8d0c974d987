"""A cluster under recorded load in which node 0 leads its groups with a holder."""

import collections
import json
import shutil
import time

from history import History, read_log
from rollback_support import FaultCluster, create_cut_rule, replace_directory
from support import admin_pb2, admin_pb2_grpc, create_channel, wait_until

NODE_COUNT, GROUP_COUNT, SURVIVOR = 6, 12, 0
OTHER_RACK = (1, 3, 5)


def get_status(address):
    stub = admin_pb2_grpc.AdminStub(create_channel(address))
    return stub.GetNodeStatus(
        admin_pb2.GetNodeStatusRequest(), timeout=10, wait_for_ready=True
    )


class CutCluster(FaultCluster):
    """Half of the groups of SURVIVOR get only reads from the cut until write_all_groups, so that T9 applies to them."""

    def __init__(self, settings, value_bytes):
        super().__init__(
            NODE_COUNT, [part for setting in settings for part in ("--set", setting)]
        )
        self.history, self.notes, self.node_faults = History(value_bytes), [], {}

    def list_replicas(self, node_id):
        return get_status(self.endpoints[node_id]).replicas

    def cut_links(self, node_id, node_ids=(), witness=False, other_rack=True, **faults):
        """Replaces the faults of node_id. A rule affects only the connections that a node dials, so both ends get it."""
        node_ids = {
            *node_ids,
            *(
                other
                for other in range(NODE_COUNT)
                if other_rack and (other - node_id) % 2
            ),
        }
        self.node_faults[node_id] = (node_ids, witness, faults)
        for own_id, (
            own_cut_ids,
            is_witness_cut,
            own_faults,
        ) in self.node_faults.items():
            cut_ids = own_cut_ids | {
                other
                for other, (ids, _, _) in self.node_faults.items()
                if own_id in ids
            }
            remotes = [
                address
                for other in cut_ids
                for address in (self.get_peer_address(other), self.endpoints[other])
            ]
            remotes += self.witness_addresses * is_witness_cut
            self.set_faults(
                own_id,
                {"links": [create_cut_rule(remotes)] if remotes else [], **own_faults},
            )

    def start_node(self, node_id, *flags):
        """Returns once the node has its handler for the signal of set_faults."""
        applied_path = self.directory / f"node-{node_id}.faults.applied"
        applied_path.unlink(missing_ok=True)
        super().start_node(node_id, *flags)
        assert wait_until(applied_path.exists, 10, 0.01), (
            f"node {node_id} has not read its faults after 10 s"
        )

    def start_cut(self, is_power_loss):
        self.start_cluster(GROUP_COUNT)
        self.peers = {
            replica.group: max(replica.pair_node_ids)
            for replica in self.list_replicas(SURVIVOR)
        }
        for group, peer in self.peers.items():
            for node_id in (SURVIVOR, peer):
                self.history.start_clients(self.endpoints[node_id], [group])
        self.write_all_groups()
        time.sleep(1)
        self.history.writable_groups = set(list(self.peers)[: len(self.peers) // 2])
        time.sleep(0.5)
        if is_power_loss:
            self.cut_power(*(f"node-{node_id}" for node_id in OTHER_RACK))
        for node_id in (*OTHER_RACK, 0, 2, 4):
            self.cut_links(node_id, witness=node_id in OTHER_RACK)
        self.wait_for_holder()
        for node_id in OTHER_RACK:
            self.cut_links(node_id)
        time.sleep(2)

    def wait_for_holder(self):
        """Waits until a tail protects each group of SURVIVOR, and returns the holder of the first."""

        def list_holders():
            replicas = self.list_replicas(SURVIVOR)
            return all(it.tail_protected for it in replicas) and [
                it.holder_node_id for it in replicas
            ]

        holders = wait_until(list_holders, 30)
        assert holders, (
            f"a group is unprotected after 30 s: {self.list_replicas(SURVIVOR)}"
        )
        return holders[0]

    def write_all_groups(self):
        self.history.writable_groups = set(self.peers)

    def copy_node(self, node_id):
        """Copies node_id just after its record, and returns once the idle groups have acknowledged a later payment."""
        self.wait_for_next_record(node_id)
        # A pause of the holder alone would make the survivor replace it.
        with self.pause_processes("node-0", "node-2", "node-4"):
            self.save_snapshots(f"node-{node_id}")
        start_time = time.monotonic()
        self.write_all_groups()
        wait_until(
            lambda: (
                self.history.list_payments(max(self.peers))[-1].start_time > start_time
            ),
            5,
            0.005,
        )

    def start_clone(self, node_id, with_marker, links):
        for directory in (self.directory, self.marker_directory)[: 1 + with_marker]:
            (directory / f"node-{node_id}-snapshot").rename(directory / "clone")
        (self.directory / "clone.faults").write_text(json.dumps({"links": links}))
        index = self.start_with_other_route("clone", node_id)
        if node_id == SURVIVOR:
            self.history.start_clients(self.endpoints[index], self.peers)
        self.clone_address = self.endpoints.pop()

    def stop_both_copies(self, node_id):
        """Keeps the disk of the clone if that leads, because discarding it would be a second fault."""
        is_clone_leading = any(
            it.role == admin_pb2.REPLICA_ROLE_LEADER
            for it in get_status(self.clone_address).replicas
        )
        self.notes.append(f"the clone leads: {is_clone_leading}")
        self.stop_process("clone")
        self.stop_process(f"node-{node_id}")
        if is_clone_leading:
            for directory in (self.directory, self.marker_directory):
                replace_directory(directory / "clone", directory / f"node-{node_id}")

    def wipe_node(self, node_id):
        self.stop_process(f"node-{node_id}", delete_marker=True)
        shutil.rmtree(self.directory / f"node-{node_id}")

    def heal_cluster(self, skipped_node_ids=()):
        """Ends the faults of all other nodes, and starts those that do not run."""
        for node_id in set(range(NODE_COUNT)) - set(skipped_node_ids):
            self.cut_links(node_id, other_rack=False)
            process = self.processes.get(f"node-{node_id}")
            if not process or process.poll() is not None:
                self.start_node(node_id)

    def wait_for_service(self, phase, timeout_s=5):
        """Notes and returns the groups that serve no call within timeout_s."""
        start_time = time.monotonic()
        wait_until(
            lambda: not self.history.list_unavailable_groups(start_time), timeout_s
        )
        time.sleep(1)
        groups = self.history.list_unavailable_groups(start_time)
        self.notes.append(f"{phase}: {f'{groups} unavailable' if groups else 'serves'}")
        if groups:
            self.run_cluster_command("status", check=False)
        return groups

    def recover_groups(self, groups, *flags):
        results = []
        for peer in {self.peers[group] for group in groups}:
            selection = ",".join(
                str(group) for group in groups if self.peers[group] == peer
            )
            arguments = (
                "recover",
                "--group",
                selection,
                "--keep-node",
                peer,
                "--timeout",
                "10s",
                *flags,
            )
            results.append(self.run_cluster_command(*arguments, check=False))
        lossless_count = sum(
            result.stdout.count("no acknowledged write is lost") for result in results
        )
        statuses = [result.returncode for result in results]
        self.notes.append(
            f"{' '.join(['recover', *flags])}: {lossless_count} lossless, exit statuses {statuses}"
        )

    def finish_history(self):
        """Ends all faults, recovers what stays unavailable, and returns the number of violations of each kind."""
        self.heal_cluster()
        if groups := self.wait_for_service("healed", 12):
            self.recover_groups(groups)
            if groups := self.wait_for_service("recovered"):
                self.recover_groups(groups, "--accept-data-loss")
        violations = collections.Counter(unpaired=int(not self.wait_until_paired(40)))
        if violations["unpaired"]:
            self.run_cluster_command("status", check=False)
        self.history.stop_clients()
        for group in self.peers:
            violations.update(
                self.history.check_group(group, read_log(self.endpoints, group))
            )
        return dict(+violations)
