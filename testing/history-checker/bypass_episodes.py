"""The episodes of run.py with a slow node, which commits bypass."""

import contextlib
import os
import signal
import threading
import time

from support import admin_pb2, admin_pb2_grpc, grpc, wait_until

from connections import create_channel
from copy_episodes import SHORT_FAULTS

SERVED_KINDS = ["append", "get", "read", "scan", "trim"]
# Each is one fault of the leader, the slow peer, the holder, a rack or the witness, through which all groups must serve.
BYPASS_VARIANTS = (
    "none stop_leader stop_leader stop_peer stop_holder stop_leader_rack stop_peer_rack isolate_leader cut_racks "
    "cut_peer cut_holder no_witness full_holder full_peer wipe_leader wipe_peer wipe_holder wipe_leader_rack "
    "wipe_peer_rack restore_leader restore_holder return_holder"
)


class BypassEpisodes:
    """A part of FaultCluster."""

    def list_replicas(self, node):
        try:
            stub = admin_pb2_grpc.AdminStub(create_channel(self.endpoints[node]))
            return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=1).replicas
        except grpc.RpcError:
            return []

    def list_bypasses(self, peer):
        """Returns (leader, holder) for each group that bypasses peer."""
        return [
            (node, replica.holder_node_id)
            for node in self.list_rack(peer + 1)
            for replica in self.list_replicas(node)
            if replica.bypasses_peer and peer in replica.pair_node_ids and replica.HasField("holder_node_id")
        ]

    def starve_node(self, name, stop_event):
        """Takes most of the CPU time from a node, in pauses that are mostly shorter than the failure detector's timeouts."""
        pause_s = self.random.choice([0.02, 0.04])
        while not stop_event.wait(pause_s / 3):
            with self.lock:
                if name not in self.held_names and (process := self.processes.get(name)):
                    process.send_signal(signal.SIGSTOP)
                    time.sleep(pause_s * self.random.uniform(0.5, 1.5))
                    process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def slow_down_node(self, node):
        # The signals of "cpu" would end the pause in which another episode copies a directory.
        variant, delay_ms = (
            self.random.choice(["disk", "disk", "link"] + ["cpu"] * ("SLOW" not in os.environ)),
            self.random.choice([40, 80, 200]),
        )
        others = [other for other in self.node_ids if other != node]
        rules = {
            "disk": [(f"node-{node}", "disk", {"flush_delay_ms": delay_ms})],
            "link": self.create_link_rules([node], others, {"delay_ms": 20, "jitter_ms": 10}),
            "cpu": [],
        }[variant]
        stop_event = threading.Event()
        if variant == "cpu":
            threading.Thread(target=self.starve_node, args=[f"node-{node}", stop_event], daemon=True).start()
        with self.keep_rules("slow_" + variant, rules, node=node):
            bypasses = wait_until(lambda: self.list_bypasses(node), 8)
            self.log_event("bypassed" if bypasses else "not_bypassed", variant=variant, bypasses=bypasses)
            yield bypasses
            stop_event.set()

    def run_slow(self):
        """Keeps one node slow, and meanwhile injects random faults."""
        with self.slow_down_node(self.random.choice(self.node_ids)):
            kinds = self.random.choice([SHORT_FAULTS, ["kill", "pause", "reboot"], self.draw_faults()])
            self.run_faults(kinds, 12, max_duration_s=3)

    def run_bypass_loss(self):
        """Loses the disks of a bypassing leader and its holder, after its peer has fallen behind. The repair must be complete."""
        self.stop_commands()
        peer, placements = self.random.choice(self.node_ids), list(map(set, self.list_placements()))
        with self.slow_down_node(peer) as bypasses:
            # No group may lose both replicas.
            if not (pairs := [list(pair) for pair in bypasses if set(pair) not in placements]):
                return
            nodes = self.random.choice(pairs)
            time.sleep(self.random.choice([0, 2]))
            with self.keep_rules("cut_link", self.create_link_rules(nodes[:1], [peer])):
                time.sleep(self.random.choice([0.05, 0.2, 1, 4]))
                self.stop_nodes(nodes, True)
        for node in nodes:
            self.replace_directory(f"node-{node}", False)
        time.sleep(self.random.choice([0, 3]))
        self.start_nodes(nodes)
        self.recover_if_needed(nodes)

    def run_bypass(self):
        """Injects one fault into a group that bypasses its peer. As in a pair, it must lose nothing, and need no operator."""
        self.stop_commands()
        peer, variant = (
            self.random.choice(self.node_ids),
            self.random.choice(os.environ.get("VARIANTS", BYPASS_VARIANTS).split()),
        )
        with self.slow_down_node(peer) as bypasses:
            if not bypasses:
                return
            leader, holder = self.random.choice(bypasses)
            action, _, target = variant.partition("_")
            nodes = {
                "leader": [leader],
                "peer": [peer],
                "holder": [holder],
                "leader_rack": self.list_rack(leader),
                "peer_rack": self.list_rack(peer),
                "racks": self.list_rack(peer),
            }.get(target, [])
            names = [f"node-{node}" for node in nodes]
            if action == "restore":
                self.copy_directories(names)
                time.sleep(self.copy_age_s)
            time.sleep(self.random.choice([0, 1, 3]))
            self.log_event("variant", variant=variant, nodes=nodes, bypasses=self.list_bypasses(peer))
            with contextlib.ExitStack() as stack:
                if action in ("wipe", "restore"):
                    self.stop_nodes(nodes, True)
                    for name in names:
                        self.replace_directory(name, action == "restore")
                    time.sleep(self.random.choice([0, 2]))
                    self.start_nodes(nodes)
                elif action in ("stop", "no"):
                    method = self.random.choice(["kill", "pause"] + ["reboot", "terminate"] * (action == "stop"))
                    thread = threading.Thread(target=self.stop_temporarily, args=[names or self.store_names, method, 8])
                    thread.start()
                    stack.callback(thread.join)
                elif action == "return":
                    self.stop_nodes([leader, holder])
                    time.sleep(1)
                    self.start_nodes(nodes)
                    stack.callback(self.start_nodes, [holder if target == "leader" else leader])
                    time.sleep(5)
                elif action == "full":
                    stack.enter_context(self.keep_rules("fill_disk", [(names[0], "disk", {"full": True})]))
                elif action == "isolate":
                    others = [other for other in self.node_ids if other != leader]
                    rules = self.create_link_rules(nodes, others) + self.create_witness_rules(nodes)
                    stack.enter_context(self.keep_rules("cut_node", rules, isolated_nodes=nodes, peerless_nodes=nodes))
                elif action == "cut":
                    rules = self.create_link_rules(self.list_rack(leader) if target == "racks" else [leader], nodes)
                    stack.enter_context(self.keep_rules("cut_link", rules))
                self.expect_service("bypass_" + variant, SERVED_KINDS)
        first_event_index = len(self.events)
        self.recover_if_needed(nodes or [peer])
        for event in self.events[first_event_index:]:
            if event["kind"] == "unavailable":
                self.log_event("needless_recovery", variant=variant, groups=event["groups"])
