"""The episodes of run.py that aim faults at a second copy in transit: a paced catch-up, a rebuild or a tail."""

import contextlib
import itertools
import time

from support import wait_until

SHORT_FAULTS = ["kill", "terminate", "pause", "reboot", "cut_node", "cut_link", "slow_disk", "stall_flush"]
RELAY_FAULTS = [
    "stop_relay",
    "cut_relay",
    "cut_store",
    "cut_store",
    "cut_relay_store",
    "delay_relay",
    "split_store",
    "split_store",
]
# A period of 2 s and the 0.5 s of docs/reference/witness.md#relays, with a margin.
MAX_RELAY_ONLY_SERVICE_S = 3
PAGE_BYTES = 4096


class CopyEpisodes:
    """A part of FaultCluster."""

    @contextlib.contextmanager
    def select_fault_nodes(self, nodes):
        self.fault_nodes = nodes
        try:
            yield
        finally:
            self.fault_nodes = None

    def create_bandwidth_rules(self, senders, receivers, kbit_per_s):
        """Limits the traffic from senders to the peer ports of receivers, in one queue."""
        limit = {"kbit_per_s": kbit_per_s, "queue_file": str(self.marker_directory / f"link-{time.time_ns()}")}
        rules = []
        for nodes, outbound, inbound in [(senders, receivers, []), (receivers, [], senders)]:
            remotes = {
                "outbound_remotes": list(map(self.get_peer_address, outbound)),
                "inbound_remotes": list(map(self.get_peer_address, inbound)),
            }
            rules += [(f"node-{node}", "bandwidth_limits", limit | remotes) for node in nodes]
        return rules

    def read_metric(self, node, name):
        """Returns the sum of all series of the metric name, or 0 if node does not answer."""
        try:
            return sum(value for key, value in self.get_metrics(node).items() if key.split("{")[0] == name)
        except OSError:
            return 0

    def inject_relay_fault(self, kind, nodes, duration_s):
        cut = {"outbound": {"cut": True}, "inbound": {"cut": True}}
        relay_names = [f"relay-{index}" for index in range(len(self.relay_addresses))]
        node_names, store_rule = [f"node-{node}" for node in nodes], {"remotes": self.list_store_addresses(), **cut}
        if kind == "cut_store":
            rules = [(name, "links", store_rule) for name in node_names]
            with self.keep_rules(kind, rules):
                time.sleep(min(duration_s, MAX_RELAY_ONLY_SERVICE_S))
                if duration_s > MAX_RELAY_ONLY_SERVICE_S:
                    self.hold_rules(
                        "only_relay", [], duration_s - MAX_RELAY_ONLY_SERVICE_S, witnessless_nodes=list(nodes)
                    )
        elif kind == "split_store" and "etcd-0" in self.store_names:
            self.split_etcd(node_names + relay_names, nodes, duration_s)
        elif kind == "split_store" and len(self.store_names) > 1:
            # The nodes and relays reach only one process that is cut from the others, or all, which are cut from each other.
            indexes = self.random.choice([[0], [1], [2], [0, 1, 2]])
            others = [address for index, address in enumerate(self.witness_addresses) if index not in indexes]
            rules = [(name, "links", {"remotes": others, **cut}) for name in node_names + relay_names if others]
            for first, second in itertools.permutations(range(3), 2):
                if first in indexes or second in indexes:
                    rules.append((f"witness-{first}", "links", {"remotes": [self.witness_addresses[second]], **cut}))
            self.hold_rules(kind, rules, duration_s, witnessless_nodes=list(nodes))
        elif kind in ("cut_relay_store", "split_store"):
            rules = [(name, "links", store_rule) for name in node_names + relay_names]
            self.hold_rules(kind, rules, duration_s, witnessless_nodes=list(nodes))
        else:
            delay = {"inbound": {"delay_ms": self.random.choice([10, 60, 400]), "jitter_ms": 40}}
            rule = {"remotes": self.relay_addresses[: self.random.choice([1, 2])], **(cut if "cut" in kind else delay)}
            self.hold_rules(kind, [(name, "links", rule) for name in node_names], duration_s)

    def run_relays(self):
        """Keeps one rack on one copy, and injects faults into the paths of its reads. The peers can take over from the tails."""
        nodes = self.list_rack(self.random.randrange(2))
        rules = self.create_link_rules(nodes, self.list_rack(nodes[0] + 1))
        with self.keep_rules("cut_racks", rules, peerless_nodes=list(self.node_ids)):
            self.run_faults(RELAY_FAULTS + ["stop_witness", "delay_witness", "pause", "kill", "cut_node"], 12)

    def run_barrier(self):
        """Heals a rack cut on a narrow link, and loses the winning rack during the catch-up. No credit may be reversed."""
        self.stop_commands()
        racks, start = [self.list_rack(0), self.list_rack(1)], time.monotonic()
        faults = self.random.choice([[], SHORT_FAULTS, ["kill", "reboot"], ["move_group", "move_leader"]])
        cut_rules = self.create_link_rules(*racks)
        with contextlib.ExitStack() as stack:
            with self.keep_rules("cut_racks", cut_rules, peerless_nodes=list(self.node_ids)):
                time.sleep(2)
                self.run_faults(faults, self.random.choice([0, 2, 4]), max_duration_s=1)
                time.sleep(1)
                losers, winners = sorted(racks, key=lambda rack: sum(self.read_metric(n, "led_groups") for n in rack))
                kbit_per_s = self.random.choice([400, 800, 2000])
                stack.enter_context(self.keep_rules("narrow", self.create_bandwidth_rules(winners, losers, kbit_per_s)))
            for _ in range(self.random.choice([0, 0, 1, 3])):
                time.sleep(self.random.uniform(0.1, 1.5))
                self.hold_rules("flap_racks", cut_rules, self.random.choice([0.1, 0.5, 1.5]))
            with self.select_fault_nodes(self.random.choice([winners, losers])):
                self.run_faults(faults, self.random.choice([0, 0, 1, 3]), max_duration_s=1)
            time.sleep(self.random.choice([0, 0.1, 0.5, 2]))
            self.stop_commands()
            self.stop_nodes(winners, True)
            loss_time = time.monotonic()
        self.replace_rack(winners)
        self.log_event("rack_loss", start, faults=faults, nodes=winners, loss_time=loss_time)

    def replace_rack(self, nodes, stopped_nodes=()):
        for node in nodes:
            self.replace_directory(f"node-{node}", False)
        self.start_nodes([*nodes, *stopped_nodes])
        self.recover_if_needed(nodes)
        self.require_settled()

    def run_reversal(self):
        """Loses a rack after the barrier has given up on a dead node, so that the repair reverses and replays credits."""
        self.stop_commands()
        start, dead_node = time.monotonic(), self.random.choice(self.node_ids)
        winners, losers = self.list_rack(dead_node + 1), self.list_rack(dead_node)
        survivors = [sum(pair) - dead_node for pair in self.list_placements() if dead_node in pair]
        self.stop_nodes(losers)
        with self.keep_rules("cut_link", self.create_link_rules(survivors[:1], losers)):
            time.sleep(4)
            self.start_nodes([node for node in losers if node != dead_node])
            time.sleep(9)
            self.stop_nodes(winners, True)
            loss_time = time.monotonic()
        self.replace_rack(winners, [dead_node])
        self.log_event("rack_loss", start, faults=["dead_node"], nodes=winners, loss_time=loss_time)

    def run_rebuild(self):
        """Copies the replicas of one node over a narrow link, to its empty disk or to the other nodes of its rack."""
        self.stop_commands()
        node = self.random.choice(self.node_ids)
        rack, peers, is_wiped = self.list_rack(node), self.list_rack(node + 1), self.random.random() < 0.6
        rules = self.create_bandwidth_rules(peers, [node] if is_wiped else rack, self.random.choice([300, 1000, 3000]))
        self.stop_nodes([node])
        with self.keep_rules("narrow", rules):
            if is_wiped:
                self.replace_directory(f"node-{node}", False)
                self.start_nodes([node])
            else:
                self.start_command("drain-node", node)
            time.sleep(self.random.choice([0, 2]))
            self.run_faults(self.draw_faults(), 12, max_duration_s=3)
        if not is_wiped:
            self.stop_commands()
            self.start_nodes([node])
            add_arguments = ["add-node", self.endpoints[node], "--no-rebalance"]
            wait_until(lambda: not self.run_cluster_command(*add_arguments).returncode, 20, 1)
            self.run_cluster_command("rebalance")
        self.recover_if_needed([node])

    def run_holder_loss(self):
        """Wipes, restores, corrupts or clones a node that holds tails and whose own groups lead nothing alone. No write may be lost."""
        self.stop_commands()
        node = self.random.choice(self.node_ids)
        self.stop_nodes([node])
        time.sleep(3)
        # A survivor is in the other rack, so a holder beside node has no only copy.
        holders = [other for other in self.list_rack(node) if self.read_metric(other, "held_tails")]
        for holder in self.random.sample(holders, min(1, len(holders))):
            name, variant = f"node-{holder}", self.random.choice(["wipe", "restore", "damage", "clone"])
            self.log_event("variant", variant=variant, nodes=[holder])
            if variant == "clone":
                self.run_clone(holder)
                break
            if variant == "restore":
                self.copy_directories([name])
                time.sleep(self.copy_age_s)
            self.stop_nodes([holder], self.random.random() < 0.5)
            if variant == "damage":
                self.damage_files(holder, ["*.data"], ["flip", "block", "delete"], 5)
            else:
                self.replace_directory(name, variant == "restore")
            self.start_nodes([holder])
            time.sleep(3)
        self.start_nodes([node])
        self.recover_if_needed(holders or [node])

    def corrupt_recent_wal_page(self, node, former_files):
        """Changes one page that node has written since former_files, mostly of its last flush."""
        for path in (self.directory / f"node-{node}").glob("*.wal"):
            data, former_data = path.read_bytes(), former_files.get(path, b"")
            pages = [slice(start, start + PAGE_BYTES) for start in range(0, len(data), PAGE_BYTES)]
            if not (pages := [page for page in pages if former_data[page] not in (data[page], b"")]):
                continue
            page, method = self.random.choice(pages[-self.random.choice([1, 2, 4, 100]) :]), self.random.randrange(3)
            with open(path, "r+b") as file:
                file.seek(page.start)
                file.write([former_data[page], bytes(PAGE_BYTES), self.random.randbytes(PAGE_BYTES)][method])
            self.log_event("wal_page", node=node, file=path.name, position=page.start, method=method)
            return

    def run_wal_pages(self):
        """Stops all nodes at once, and corrupts one page of each WAL. Its copy or its parity must replace it, so nothing is lost."""
        self.run_faults(self.random.choice([[], ["cut_racks", "slow_disk"]]), 2, max_duration_s=2)
        nodes, former_files = list(self.node_ids), {}
        rules = self.create_link_rules(self.list_rack(0), self.list_rack(1)) * self.random.randrange(2)
        with self.keep_rules("cut_link", rules):
            time.sleep(1)
            for path in self.directory.glob("node-?/*.wal"):
                with contextlib.suppress(FileNotFoundError):
                    former_files[path] = path.read_bytes()
            time.sleep(0.5)
            self.stop_nodes(nodes, self.random.random() < 0.5)
        for node in nodes:
            self.corrupt_recent_wal_page(node, former_files)
        self.start_nodes(nodes)

    def run_leader_rack(self):
        self.run_faults(["set_leader_rack"] * 3 + ["cut_racks", "cut_racks_one_way", "move_group"] + SHORT_FAULTS, 15)
