"""The episodes of run.py with an overload, and with what an operator sees of a fault."""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
import urllib.error
from pathlib import Path

from support import HTTP, wait_until

from copy_episodes import SHORT_FAULTS

HEALTH_PORT = 17300
STATUS_TIMEOUT_S = 8


class OperationEpisodes:
    """A part of FaultCluster."""

    def set_node_cpus(self, nodes, cpus):
        for process in filter(None, (self.processes.get(f"node-{node}") for node in nodes)):
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{process.pid}/task").iterdir():
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(path.name), cpus)

    def run_overload(self):
        """Floods nodes that share one CPU. The recorded calls show whether a refusal that says "not applied" is true."""
        node, all_cpus = self.random.choice(self.node_ids), os.sched_getaffinity(0)
        nodes = self.random.choice([[node], self.list_rack(node), list(self.node_ids)])
        faults, start = self.random.choice([[], ["cut_racks", "kill", "move_leader"], SHORT_FAULTS]), time.monotonic()
        command = [sys.executable, Path(__file__).with_name("flood.py"), "10", str(self.group_count)]
        self.set_node_cpus(nodes, [self.random.choice(sorted(all_cpus))])
        with subprocess.Popen(command + [self.endpoints[node] for node in nodes], stdout=subprocess.PIPE) as flood:
            self.run_faults(faults, 0, flood.wait, max_duration_s=2)
            counts = json.load(flood.stdout)
        self.set_node_cpus(nodes, all_cpus)
        is_wrong = counts.get("wrong_reply") or counts.get("unanswered")
        self.log_event("wrong_flood_reply" if is_wrong else "overload", start, nodes=nodes, counts=counts)

    def get_health_address(self, node):
        return f"{self.host}:{HEALTH_PORT + node}"

    def is_ready(self, node):
        try:
            return HTTP.open(f"http://{self.get_health_address(node)}/readyz", timeout=1).status == 200
        except (urllib.error.URLError, OSError):
            return False

    def expect_status(self, variant, expected_outage, expected_ready_nodes):
        """expected_outage is None, or the silent rack, which is "" for a cut."""
        observations = []

        def is_expected():
            outage = self.get_status().get("rack_outage")
            ready_nodes = list(filter(self.is_ready, self.node_ids))
            observations.append((outage and (outage["silent_rack"] or ""), ready_nodes))
            return observations[-1] == (expected_outage, sorted(expected_ready_nodes(outage)))

        if not wait_until(is_expected, STATUS_TIMEOUT_S):
            self.log_event("wrong_status", variant=variant, expected=expected_outage, observations=observations[-3:])

    def run_status(self):
        """Holds one fault, and compares the status and the health ports with it."""
        node = self.random.choice(self.node_ids)
        rack, peers = self.list_rack(node), self.list_rack(node + 1)
        variant = self.random.choice(["cut", "one_way", "isolate", "kill", "pause", "no_witness"])
        self.expect_status("healthy", None, lambda _: self.node_ids)

        def list_leading_nodes(outage):
            counts = outage["leader_counts_by_rack"] if outage else {}
            return [each for each in self.node_ids if counts.get(f"rack-{'ab'[each % 2]}")]

        if variant in ("kill", "pause"):
            names = [f"node-{each}" for each in rack]
            thread = threading.Thread(target=self.stop_temporarily, args=[names, variant, STATUS_TIMEOUT_S + 12])
            thread.start()
            time.sleep(2)
            self.expect_status(variant, f"rack-{'ab'[node % 2]}", lambda _: peers)
            return thread.join()
        rules = self.create_link_rules(rack, peers, is_one_way=variant == "one_way") * (variant != "no_witness")
        rules += self.create_witness_rules({"isolate": rack, "no_witness": self.node_ids}.get(variant, []))
        with self.keep_rules("status_" + variant, rules):
            time.sleep(2)
            if variant == "no_witness":
                self.expect_status(variant, None, lambda _: self.node_ids)
            else:
                self.expect_status(variant, "", list_leading_nodes)
