"""Runs load.py under random faults, and then check.py. Usage: run.py SEED DURATION_S EPISODE[,EPISODE...] [NODE_SETTING...]"""

import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import TWINLOG, ProcessCluster, find_binary, grpc, log_pb2, wait_until

from archive import ArchiveLoad
from bypass_episodes import BypassEpisodes
from connections import create_stub, read_metrics
from copy_episodes import RELAY_FAULTS, CopyEpisodes
from etcd_members import EtcdMembers
from model import LEDGER_PREFIX
from operation_episodes import OperationEpisodes
from replica_events import parse_replica_events
from restore import create_part_flags, finish_backup
from tls_episodes import TlsEpisodes

SEED, DURATION_S, EPISODES = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(",")
RANDOM, SCRIPT_DIRECTORY = random.Random(SEED), Path(__file__).parent
PART_RANDOM = random.Random(
    f"parts/{SEED}"
)  # The parts of the backup and of the restore change no other draw of a seed.
NETWORK_FAULTS = [
    "cut_racks",
    "cut_node",
    "cut_link",
    "cut_witness",
    "isolate_all",
    "delay_links",
    "delay_witness",
    "flap_link",
    "cut_racks_one_way",
]
MILD_FAULTS = NETWORK_FAULTS + [
    "kill",
    "kill",
    "terminate",
    "pause",
    "pause",
    "stop_witness",
    "stop_relay",
    "slow_disk",
    "slow_disk",
    "cut_clients",
    "fill_disk",
    "fail_flush",
    "move_group",
    "move_group",
    "move_leader",
    "kill_all",
    "stall_flush",
    "step_clock",
]
ALL_FAULTS = MILD_FAULTS + ["kill_backup", "reboot", "reboot", "reboot_all", "reboot_witness"]


RESTART_SETTINGS = [
    "shard.tail_takeover=true",
    "shard.fail_over_to_one_rack=false",
    "storage.small_files=false",
    "storage.tail_disk_percent=0",
    "limits.max_mesh_nodes=2",
    "shard.fence_timeout=100ms",
    "shard.bulk_transfer_threshold_bytes=1024",
    "shard.replication_window_bytes=65536",
    "shard.max_clock_offset=2s",
]
STORE = os.environ.get("STORE") or RANDOM.choice(["cas", "cas", "cas", "etcd", "etcd", "minio"])
# STORE=etcd3 has three members.
MEMBER_PREFIX, STORE = {"cas": "witness", "etcd3": "etcd"}.get(STORE), STORE.removesuffix("3")
STORE_NAMES = [f"{MEMBER_PREFIX}-{index}" for index in range(3)] if MEMBER_PREFIX else [STORE]
COPY_AGE_S = {"cas": 4, "etcd": 6, "minio": 12}[
    STORE
]  # Over two record periods, so that a copy is outside the documented windows.
HAS_POWER_CUTS = "POWER_CUTS" in os.environ  # Puts each data directory on an ext4 image. Run under `unshare -m`.
HAS_SLOW_NODE = "SLOW" in os.environ  # Starts each episode during a bypass.
DISK_MB = int(os.environ.get("DISK_MB", 0))  # Puts each data directory on a tmpfs. Run under `unshare -m`.
SEGMENT_PATTERN = re.compile(
    rb"[aeikp]/\d{3}"
)  # The keys of load.py. A data file has segments or key runs, and key runs have only hashes of keys.
LOG_PATTERNS = {
    "salvage": r"are given up.*group_id=(?P<group>\d+) offsets=(?P<start_offset>\d+)\.\.(?P<end_offset>\d+)",
    "index_damage": r"key index is damaged.*group_id=(?P<group>\d+) error=(?P<length>\d+) bytes at position (?P<position>\d+) of (?P<file>[\w.]+)",
    "filter_damage": r"key filter is damaged.*group_id=(?P<group>\d+) error=(?P<length>\d+) bytes at position (?P<position>\d+) of (?P<file>[\w.]+)",
    "barrier_timeout": r"the loss of this rack can reverse their credits",
    "prefix_repair": r"repaired entries from the peer.*group_id=(?P<group>\d+) first_index=1 ",
}


class NotRestored(Exception):
    pass


class FaultCluster(BypassEpisodes, CopyEpisodes, EtcdMembers, OperationEpisodes, TlsEpisodes, ProcessCluster):
    random, part_random, copy_age_s, store_names = RANDOM, PART_RANDOM, COPY_AGE_S, STORE_NAMES

    def __init__(self):
        super().__init__(int(os.environ.get("NODE_COUNT", RANDOM.choice([2, 4, 4, 4, 6, 6]))))
        self.node_ids, self.group_count = (
            range(len(self.endpoints)),
            int(os.environ.get("GROUP_COUNT", RANDOM.choice([2, 3, 4, 6, 6, 8] + [40] * ("walk" not in EPISODES)))),
        )
        self.settings = [
            "storage.scrub_interval=" + RANDOM.choice(["1s", "1s", "3s"]),
            "shard.maintenance_interval=500ms",
        ]
        for probability, setting in [
            (0.85, "storage.small_files=true"),
            (0.4, "storage.wal_parity=true"),
            (0.5, f"storage.memory_budget_mb={RANDOM.choice([1, 4, 16])}"),
            (0.5, "shard.leader_return_delay=1s"),
            (0.4, "shard.max_producers_per_group=12"),
            (0.3, "shard.producer_idle_timeout=8s"),
            (0.3, "storage.transfer_mb_per_s=1"),
            (0.3, "storage.compaction_mb_per_s=1"),
            (0.3, "controller.dead_node_timeout=3s"),
            (0.3, "shard.tail_takeover=true"),
            (0.2, "shard.fail_over_to_one_rack=false"),
            (0.2, "shard.max_credits_per_channel=16"),
            (0.2, "shard.preferred_rack=rack-b"),
            (0.1, "storage.tail_disk_percent=0"),
            (0.25, "limits.max_mesh_nodes=2"),
            (0.2, "shard.trust_restart_marker=true"),
            (0.9, "limits.max_buffer_mb=256"),
            (1, "controller.poll_interval=1s"),
            (1 if "relays" in EPISODES else 0.4, f'witness.relays=["{self.host}:17800","{self.host}:17801"]'),
        ]:
            self.settings += [setting] * (RANDOM.random() < probability)
        self.settings += ["storage.checkpoint_mb=1"] * ("storage.small_files=true" not in self.settings) + sys.argv[4:]
        self.settings += [f"storage.min_free_disk_mb={RANDOM.choice([1, 2, 4])}"] * bool(DISK_MB or HAS_POWER_CUTS)
        self.settings += ["controller.dead_node_timeout=3s", "controller.lost_rack_timeout=3s"] * (
            "lost_rack" in EPISODES
        )
        self.node_flags = [part for setting in self.settings for part in ("--set", setting)]
        self.relay_addresses = [f"{self.host}:{17800 + index}" for index in range(2)] * any(
            "relays" in setting and STORE != "minio" for setting in self.settings
        )
        self.events, self.rules, self.held_names, self.commands, self.lock = [], {}, set(), [], threading.RLock()
        self.failed_flush_counts, self.may_exit, self.has_lost_replica = [0] * len(self.endpoints), set(), False
        self.varies_settings = RANDOM.random() < 0.3  # Gives each restarted node some of RESTART_SETTINGS.
        self.old_names = (
            {f"node-{node}" for node in self.node_ids}
            | {"witness-0", "witness-1", "witness-2", "relay-0", "relay-1", "backup"}
            if "upgrade" in EPISODES
            else set()
        )
        part_count = 1 if self.old_names else int(os.environ.get("PART_COUNT", PART_RANDOM.choice([1, 2, 3])))
        self.backup_names = ["backup"] + [f"backup-{index}" for index in range(1, min(part_count, self.group_count))]
        self.replica_events, self.ledger_time_ms = [], None
        self.fault_nodes = None  # If set, faults select one of these nodes.
        self.log_positions, self.log_read_time, self.undetected_index_files = (
            [0] * len(self.endpoints),
            time.monotonic(),
            set(),
        )

    def __exit__(self, *_):
        for path in filter(os.path.ismount, list(self.directory.iterdir())):
            self.stop_process(path.name)
            if os.environ.get("KEEP_CLUSTER_DIRECTORY"):
                shutil.copytree(path, path.with_suffix(".final"))
            subprocess.run(["umount", path])
            path.with_suffix(".img").unlink(missing_ok=True)
        super().__exit__()

    def mount_image(self, name):
        subprocess.run(
            ["mount", "-o", "loop,commit=600,noinit_itable", self.directory / f"{name}.img", self.directory / name],
            check=True,
        )

    def stop_process(self, name, delete_marker=False):
        """With an image, a reboot continues on a copy that has only the blocks which ext4 has written."""
        super().stop_process(name, delete_marker)
        image_path = self.directory / f"{name}.img"
        if delete_marker and image_path.exists():
            subprocess.run(["cp", "--sparse=always", image_path, image_path.with_suffix(".cut")], check=True)
            subprocess.run(["umount", "--lazy", self.directory / name], check=True)
            image_path.with_suffix(".cut").rename(image_path)
            self.mount_image(name)
            self.log_event("power_cut", name=name)

    def resize_disks(self, nodes, free_kib=None):
        for node in nodes:
            path = self.directory / f"node-{node}"
            size_kib = DISK_MB << 10 if free_kib is None else max(4, (shutil.disk_usage(path).used >> 10) + free_kib)
            subprocess.run(["mount", "-o", f"remount,size={size_kib}k", path], capture_output=True)
        self.log_event("fill_disk", nodes=list(nodes), free_kib=free_kib)

    def log_event(self, kind, start=None, **details):
        now = time.monotonic()
        clock = time.strftime("%T") + f"{time.time() % 1:.3f}"[1:]
        self.events.append(event := {"kind": kind, "start": start or now, "end": now, "clock": clock, **details})
        return event

    def read_new_log_lines(self):
        """Logs an event for each match of LOG_PATTERNS. It spans the time since the last call, because step_clock shifts the timestamps of the lines."""
        start, self.log_read_time = self.log_read_time, time.monotonic()
        for node in self.node_ids:
            with open(self.directory / f"node-{node}.log", "rb") as file:
                file.seek(self.log_positions[node])
                lines = b"".join(file.read().rpartition(b"\n")[:2])
            self.log_positions[node] += len(lines)
            for line in lines.decode(errors="replace").splitlines():
                self.replica_events += parse_replica_events(line, node, start, time.monotonic())
            for line, (kind, pattern) in itertools.product(
                lines.decode(errors="replace").splitlines(), LOG_PATTERNS.items()
            ):
                if match := re.search(pattern, line):
                    fields = {
                        name: value if name == "file" else int(value) for name, value in match.groupdict().items()
                    }
                    self.log_event(kind, start, node=node, **fields)
                    self.undetected_index_files.discard((node, fields.get("file")))

    def watch_logs(self, stop_event):
        while not stop_event.wait(0.05):
            self.read_new_log_lines()

    def start_named(self, name, *flags):
        if name == STORE:
            return getattr(self, "start_" + name)()
        if name in self.backup_names:
            return self.start_backup(name)
        kind, index = name.split("-")
        if kind == "node":
            settings = [setting for setting in RESTART_SETTINGS if self.varies_settings and RANDOM.random() < 0.15]
            self.start_node(int(index), *flags, *(part for setting in settings for part in ("--set", setting)))
        elif kind == "etcd":
            self.start_etcd_member(int(index))
        elif kind == "witness":
            self.start_witness(int(index))
        else:
            self.start_process(
                name,
                [TWINLOG, "witness-relay", "--listen-address", self.relay_addresses[int(index)], *self.store_flags],
            )

    def start_backup(self, name):
        self.start_process(
            name,
            [
                TWINLOG,
                "backup",
                "run",
                "--to",
                self.directory / "backup",
                "--interval",
                "700ms",
                "--base-interval",
                "15s",
                *create_part_flags(self.backup_names.index(name), len(self.backup_names)),
                "--endpoints",
                ",".join(self.endpoints),
            ],
            {},
        )

    def start_process(self, name, command, environment=None):
        with self.lock:
            command += self.list_tls_flags(name) if command[0] == TWINLOG else []
            if name in self.old_names and command[0] == TWINLOG:
                command[0] = find_binary("TWINLOG_0_6")
            if name.startswith("node"):
                command += ["--health-address", self.get_health_address(int(name[5:]))] * (name not in self.old_names)
                self.log_event("release", node=int(name[5:]), is_old=name in self.old_names)
            if name.startswith(("witness", "relay")):
                command += ["--fault-file", self.directory / f"{name}.faults"]
            super().start_process(name, command, environment)

    def run_command(self, *arguments, **options):
        if "node-0" in self.old_names and arguments[:2] == ("cluster", "init"):
            options["binary"] = find_binary("TWINLOG_0_6")
        is_offline = arguments[0] == "dump" or arguments[:2] == ("backup", "verify")
        return super().run_command(*arguments, *self.list_tls_flags("operator") * (not is_offline), **options)

    def get_metrics(self, node_id):
        return read_metrics(self.get_metrics_address(node_id))

    def change_release(self, name, is_old):
        self.old_names.add(name) if is_old else self.old_names.discard(name)
        self.stop_temporarily([name], "terminate", 0.2)
        time.sleep(1)
        self.require_settled()

    def declare_ledger(self):
        """load.py uses accounts and the other requests of format version 7 from here on."""
        result = self.run_command("ledger", "add", LEDGER_PREFIX.decode())
        assert not result.returncode, result.stderr
        (self.directory / "history.pickle.ledger").touch()
        self.ledger_time_ms = time.time() * 1000

    def run_upgrade(self):
        """Upgrades from $TWINLOG_0_6 with a step back and with faults, and finalizes. Later episodes run `chaos`."""
        if not self.old_names:
            return self.run_chaos()
        time.sleep(8)
        names = RANDOM.sample(
            [name for name in self.processes if name in self.old_names and name != "backup"],
            len(self.old_names & self.processes.keys() - {"backup"}),
        )
        node_names = [name for name in names if name.startswith("node")]
        for name in node_names[: len(node_names) // 2]:
            self.change_release(name, False)
        assert self.run_cluster_command("finalize-upgrade").returncode, (
            "finalize-upgrade succeeded beside nodes of 0.6.0"
        )
        self.run_faults(["kill", "cut_racks", "pause"], 6, max_duration_s=2)
        self.require_settled()
        self.change_release(node_names[0], True)
        for name in names + ["backup"] * ("backup" in self.processes):
            if name in self.old_names:
                self.change_release(name, False)
        self.old_names.clear()
        assert self.get_status()["format_version"] == 6
        result = self.run_cluster_command("finalize-upgrade")
        assert not result.returncode, result.stderr
        assert wait_until(lambda: self.get_status().get("format_version") == 7, 20), "format_version is not 7"
        print("finalized:", " ".join(result.stdout.split())[:200])
        self.require_settled()
        self.declare_ledger()
        self.run_faults(["kill", "cut_racks", "reboot", "reboot_all", "move_group"], 8, max_duration_s=3)

    def restart_exited(self):
        with self.lock:
            for name, process in list(self.processes.items()):
                if name not in self.held_names and process.poll() is not None:
                    log = (self.directory / f"{name}.log").read_text(errors="replace")[-700:]
                    may_exit = (
                        name in self.may_exit
                        or name in self.backup_names
                        and "no endpoint returned the cluster metadata" in log
                    )
                    self.log_event(
                        "exit" if may_exit and process.returncode == 1 else "unexpected_exit",
                        name=name,
                        status=process.returncode,
                        log=log,
                    )
                    self.start_named(name)

    def apply_rules(self):
        """Writes the fault files, and returns whether every process has confirmed them."""
        with self.lock:
            sequence = time.time_ns() // 1000
            names = [f"node-{node}" for node in self.node_ids]
            names += [f"relay-{index}" for index in range(len(self.relay_addresses))]
            names += STORE_NAMES * (STORE == "cas")
            for name in names:
                faults = {"sequence": sequence, "links": [], "disk": {}, "witness": {}}
                for rule_name, section, value in itertools.chain(*self.rules.values()):
                    if rule_name == name and section in ("disk", "witness"):
                        faults[section].update(value)
                    elif rule_name == name:
                        faults.setdefault(section, []).append(value)
                if name.startswith("node"):
                    faults["disk"]["failed_flush_count"] = self.failed_flush_counts[int(name[5:])]
                (self.directory / "faults.tmp").write_text(json.dumps(faults))
                (self.directory / "faults.tmp").rename(self.directory / f"{name}.faults")
                if process := self.processes.get(name):
                    process.send_signal(signal.SIGUSR1)
        paths = [self.directory / f"{name}.faults.applied" for name in names]
        return wait_until(
            lambda: all(path.exists() and int(path.read_text() or 0) >= sequence for path in paths), 0.3, 0.005
        )

    @contextlib.contextmanager
    def keep_rules(self, kind, rules, **details):
        with self.lock:
            self.rules[id(rules)] = rules
        is_confirmed, start = self.apply_rules(), time.monotonic()
        yield
        self.log_event(kind, start, is_confirmed=is_confirmed, **details)
        with self.lock:
            self.rules.pop(id(rules), None)
        self.apply_rules()

    def hold_rules(self, kind, rules, duration_s, **details):
        with self.keep_rules(kind, rules, **details):
            time.sleep(duration_s)

    def create_link_rules(self, sources, targets, fault={"cut": True}, is_one_way=False):
        rules = []
        for nodes, remotes, direction in [(sources, targets, "outbound"), (targets, sources, "inbound")]:
            addresses = [
                f"{self.host}:{port + node}" for node in remotes for port in (self.CLIENT_PORT, self.PEER_PORT)
            ]
            directions = {direction: fault} if is_one_way else {"outbound": fault, "inbound": fault}
            rules += [(f"node-{node}", "links", {"remotes": addresses, **directions}) for node in nodes]
        return rules

    def list_store_addresses(self):
        single_addresses = [f"{self.host}:{port}" for port in (self.ETCD_PORT, self.MINIO_PORT)]
        return self.witness_addresses + self.list_etcd_addresses() + single_addresses

    def create_witness_rules(self, nodes):
        rule = {
            "remotes": self.list_store_addresses() + self.relay_addresses,
            "outbound": {"cut": True},
            "inbound": {"cut": True},
        }
        return [(f"node-{node}", "links", rule) for node in nodes]

    def acquire_names(self, names):
        with self.lock:
            names = [name for name in names if name not in self.held_names and name in self.processes]
            self.held_names.update(names)
            return names

    def stop_temporarily(self, names, method, duration_s):
        names = self.acquire_names(names)
        for name in names:
            if method == "pause":
                self.processes[name].send_signal(signal.SIGSTOP)
                continue
            if method == "terminate":
                self.processes[name].terminate()
                wait_until(lambda: self.processes[name].poll() is not None, 9, 0.02)
            self.stop_process(name, method == "reboot")
        start = time.monotonic() + 0.05
        time.sleep(duration_s)
        event = self.log_event(
            method,
            start,
            names=names,
            silent_nodes=[int(name[5:]) for name in names if name.startswith("node")],
            is_confirmed=True,
        )
        for name in RANDOM.sample(names, len(names)):
            self.processes[name].send_signal(signal.SIGCONT) if method == "pause" else self.start_named(name)
            self.held_names.discard(name)
            time.sleep(RANDOM.choice([0, 0, 0.5]) * (len(names) > 1))
        event["restarted"] = time.monotonic()

    def start_command(self, *arguments):
        self.commands = [command for command in self.commands if command.poll() is None]
        if len(self.commands) < 2:
            self.log_event("command", arguments=arguments)
            self.commands.append(
                subprocess.Popen(
                    [
                        TWINLOG,
                        "cluster",
                        *map(str, arguments),
                        "--endpoints",
                        ",".join(self.endpoints),
                        *self.store_flags,
                        *self.list_tls_flags("operator"),
                    ],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            )

    def stop_commands(self):
        for command in self.commands:
            command.kill()
            command.wait()

    def run_cluster_command(self, *arguments):
        start, result = (
            time.monotonic(),
            self.run_command("cluster", *arguments, *self.store_flags * (arguments[0] != "recover")),
        )
        self.log_event(
            arguments[0],
            start,
            arguments=arguments,
            status=result.returncode,
            output=(result.stdout + result.stderr)[-1500:],
        )
        return result

    def inject_fault(self, kind, max_duration_s=7):
        node, duration_s = (
            RANDOM.choice(self.fault_nodes or self.node_ids),
            min(max_duration_s, RANDOM.choice([0.05, 0.3, 1, 1, 2, 4, 7])) * RANDOM.uniform(0.6, 1.2),
        )
        name, others = f"node-{node}", [other for other in self.node_ids if other != node]
        some_nodes = RANDOM.choice(
            [[node], [node], self.node_ids[node % 2 :: 2], self.node_ids] + [[node]] * 6 * bool(self.fault_nodes)
        )
        if kind in ("kill", "terminate", "pause", "reboot"):
            self.stop_temporarily([f"node-{node}" for node in some_nodes], kind, duration_s)
        elif kind in ("kill_all", "reboot_all"):
            self.stop_temporarily(list(self.processes), kind[:-4], duration_s / 4)
        elif kind in ("stop_witness", "reboot_witness", "stop_relay"):
            prefix = "relay" if "relay" in kind else MEMBER_PREFIX
            names = [f"{prefix}-{index}" for index in RANDOM.sample(range(3), RANDOM.choice([1, 1, 2, 3]))]
            self.stop_temporarily(
                names + [STORE] * ("witness" in kind),
                "reboot" if "reboot" in kind else RANDOM.choice(["kill", "pause"]),
                duration_s,
            )
        elif kind in RELAY_FAULTS:
            self.inject_relay_fault(kind, some_nodes, duration_s)
        elif kind == "set_leader_rack":
            self.start_command("leader-rack", RANDOM.choice(["rack-a", "rack-b", "both"]))
        elif kind == "cut_racks":
            rules = self.create_link_rules(self.node_ids[::2], self.node_ids[1::2])
            isolated = RANDOM.choice([[], [], list(self.node_ids[node % 2 :: 2])])
            self.hold_rules(
                kind,
                rules + self.create_witness_rules(isolated),
                duration_s,
                isolated_nodes=isolated,
                peerless_nodes=list(self.node_ids),
            )
        elif kind == "cut_racks_one_way":
            self.hold_rules(
                kind,
                self.create_link_rules(self.list_rack(node), self.list_rack(node + 1), is_one_way=True),
                duration_s,
                node=node,
            )
        elif kind == "cut_clients":
            rule = {
                "remotes": ["clients"],
                **{
                    direction: {"cut": True}
                    for direction in RANDOM.choice([["inbound"], ["outbound"], ["inbound", "outbound"]])
                },
            }
            self.hold_rules(
                kind,
                [(f"node-{node}", "links", rule) for node in RANDOM.choice([[node], self.list_rack(node)])],
                min(duration_s, 3),
                node=node,
            )
        elif kind == "step_all_clocks":
            offset_s = RANDOM.choice([0, 0, 3, -3, 20, -20, 5000])
            self.log_event(kind, offset_s=offset_s)
            for node in self.node_ids:
                self.set_clock_offset(f"node-{node}", offset_s)
        elif kind == "kill_backup":
            self.stop_temporarily([RANDOM.choice(self.backup_names)], RANDOM.choice(["kill", "pause"]), duration_s / 2)
        elif kind == "cut_node":
            isolated = RANDOM.choice([[], [node]])
            self.hold_rules(
                kind,
                self.create_link_rules([node], others) + self.create_witness_rules(isolated),
                duration_s,
                isolated_nodes=isolated,
                peerless_nodes=[node],
            )
        elif kind == "isolate_all":
            rules = self.create_link_rules(self.node_ids[::2], self.node_ids[1::2]) + self.create_witness_rules(
                self.node_ids
            )
            self.hold_rules(kind, rules, duration_s / 2, isolated_nodes=list(self.node_ids))
        elif kind in ("cut_link", "flap_link"):
            targets = RANDOM.choice([others, [RANDOM.choice(others)]])
            sides = RANDOM.sample([[node], targets], 2)
            for _ in range(1 if kind == "cut_link" else 5):
                self.hold_rules(
                    kind,
                    self.create_link_rules(*sides, is_one_way=RANDOM.random() < 0.5),
                    duration_s if kind == "cut_link" else 0.3,
                    sides=sides,
                )
                time.sleep(RANDOM.random() * 0.4)
        elif kind == "cut_witness":
            self.hold_rules(kind, self.create_witness_rules(some_nodes), duration_s, witnessless_nodes=list(some_nodes))
        elif kind == "delay_links":
            self.hold_rules(
                kind,
                self.create_link_rules([node], others, {"delay_ms": RANDOM.choice([5, 30, 120]), "jitter_ms": 30}),
                duration_s * 2,
                node=node,
            )
        elif kind == "delay_witness" and MEMBER_PREFIX == "etcd":
            self.delay_etcd_member(duration_s * 1.5)
        elif kind == "delay_witness":
            fault = {
                "delay_ms": RANDOM.choice([50, 300, 1500]),
                "jitter_ms": 200,
                "reply_loss": RANDOM.choice([0, 0.3]),
            }
            self.hold_rules(
                kind, [(f"witness-{index}", "witness", fault) for index in range(3)], duration_s * 1.5, fault=fault
            )
        elif kind == "fill_disk" and DISK_MB:
            self.resize_disks(some_nodes, RANDOM.choice([0, 16, 200, 900, 1500, 2500]))
            time.sleep(duration_s * 2 + 2)
            self.resize_disks(some_nodes)
        elif kind in ("slow_disk", "fill_disk"):
            fault = (
                {"full": True}
                if kind == "fill_disk"
                else {RANDOM.choice(["flush_delay_ms", "data_file_delay_ms"]): RANDOM.choice([5, 30, 200, 700])}
            )
            self.hold_rules(
                kind,
                [(f"node-{node}", "disk", fault) for node in some_nodes],
                duration_s * 1.5,
                nodes=list(some_nodes),
                fault=fault,
            )
        elif kind == "stall_flush":
            name, start = RANDOM.choice([name, f"witness-{node % 3}"]), time.monotonic()
            self.set_flush_stall(name, True)
            time.sleep(duration_s)
            self.set_flush_stall(name, False)
            self.log_event(kind, start, name=name)
        elif kind == "step_clock":
            offset_s = RANDOM.choice([0, 0, 3, -3, 100, -100, 5000, 10**7, -(10**7)])
            if "HISTORY_TLS_HOST" in os.environ:  # A node refuses the certificates that are not yet valid by its clock.
                offset_s = max(offset_s, -100)
            for node in RANDOM.choice([[0], self.list_rack(0)]):
                self.set_clock_offset(f"node-{node}", offset_s)
            self.log_event(kind, offset_s=offset_s)
        elif kind == "fail_flush":
            self.may_exit.add(name)
            self.failed_flush_counts[node] += 1
            self.hold_rules(kind, [], 0, node=node)
        elif kind in ("move_group", "move_leader"):
            self.start_command(
                kind.replace("_", "-"),
                RANDOM.randrange(min(8, self.group_count)),
                "--to",
                node,
                "--stall-timeout",
                "10s",
            )

    def run_faults(self, kinds, duration_s, foreground=None, max_duration_s=7):
        """Injects overlapping faults for duration_s, and while foreground runs."""
        threads, end_time = [threading.Thread(target=foreground)], time.monotonic() + duration_s
        threads[0].start()
        while time.monotonic() < end_time or threads[0].is_alive():
            if kinds and sum(thread.is_alive() for thread in threads) < 3:
                threads.append(threading.Thread(target=self.inject_fault, args=[RANDOM.choice(kinds), max_duration_s]))
                threads[-1].start()
            time.sleep(RANDOM.choice([0.05, 0.3, 1, 2, 3]))
            self.restart_exited()
        for thread in threads:
            thread.join()

    def is_settled(self):
        self.restart_exited()
        self.status_time = time.monotonic()
        status = self.status = self.get_status()
        return (
            status
            and status["groups"]["paired"] == self.group_count
            and not status["moving_group_count"]
            and all(
                node["is_reachable"]
                and not (
                    node["damaged_replica_count"]
                    or node["inactive_reason"]
                    or node["store_loss_reason"]
                    or node["is_store_unreachable"]
                )
                for node in status["nodes"]
            )
        )

    def require_settled(self, timeout_s=70):
        start = time.monotonic()
        if not wait_until(self.is_settled, timeout_s, 0.3):
            self.log_event("not_restored", start, status=self.run_command("cluster", "status", "--all").stdout)
            raise NotRestored
        nodes = [
            node
            for node, name in list(self.undetected_index_files)
            if (self.directory / f"node-{node}" / name).exists()
        ]
        self.log_event(
            "settled",
            start,
            lost_records=self.status["lost_records"],
            status_time=self.status_time,
            placements=self.list_placements(),
            undetected_index_damage_nodes=nodes,
        )

    def copy_directories(self, names, suffix="copy"):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        for name in names:
            shutil.rmtree(self.directory / f"{name}.{suffix}", ignore_errors=True)
            shutil.copytree(self.directory / name, self.directory / f"{name}.{suffix}")
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)
        self.log_event("copy", names=names)

    def replace_directory(self, name, uses_copy, suffix="copy"):
        if DISK_MB and name.startswith("node"):
            self.resize_disks([int(name[5:])])
        shutil.rmtree(self.directory / name, ignore_errors=True)
        (self.directory / name).mkdir(exist_ok=True)
        if uses_copy:
            shutil.copytree(self.directory / f"{name}.{suffix}", self.directory / name, dirs_exist_ok=True)
        self.log_event("restore" if uses_copy else "wipe", name=name)

    def damage_files(self, node, patterns, methods, count):
        for _ in range(count):
            try:
                path, method = (
                    RANDOM.choice(list((self.directory / f"node-{node}").glob(RANDOM.choice(patterns)))),
                    RANDOM.choice(methods),
                )
                position = RANDOM.randrange(path.stat().st_size)
                is_index = path.suffix == ".data" and not SEGMENT_PATTERN.search(path.read_bytes())
                if method == "delete":
                    path.unlink()
                elif method == "truncate":
                    os.truncate(path, position)
                else:
                    with open(path, "r+b") as file:
                        file.seek(position)
                        data = bytes(byte ^ 0x10 for byte in file.read(1 if method == "flip" else 4096))
                        file.seek(position)
                        file.write(data)
                self.log_event("damage", node=node, file=path.name, method=method, position=position, is_index=is_index)
                if is_index:
                    self.undetected_index_files.add((node, path.name))
            except (OSError, IndexError, ValueError):
                pass

    def list_placements(self):
        replies = []
        for endpoint in self.endpoints:
            try:
                replies.append(create_stub(endpoint).GetMetadata(log_pb2.GetMetadataRequest(), timeout=1))
            except grpc.RpcError:
                pass
        return [
            (group.primary_node_id, group.secondary_node_id)
            for group in max(replies, key=lambda reply: reply.version).groups
        ]

    def recover_if_needed(self, lost_nodes):
        """Follows the runbook for the groups that the loss of the disks of lost_nodes has left without a current replica."""
        if not wait_until(lambda: self.is_settled() or self.status and not self.status["unavailable_groups"], 12):
            placements = self.list_placements()
            self.log_event("unavailable", groups=self.status["unavailable_groups"])
            groups_by_node = {}
            for group in (entry["group"] for entry in self.status["unavailable_groups"]):
                # In an unfinished move, the placed node can be a learner without entries.
                nodes = sorted(self.node_ids, key=lambda node: (node in lost_nodes, node not in placements[group]))
                for keep_node in sorted(nodes, key=lambda node: node % 2 == lost_nodes[0] % 2):
                    result = self.run_command(
                        "cluster", "recover", "--group", group, "--keep-node", keep_node, "--dry-run"
                    )
                    if "has no entries" not in result.stderr:
                        break
                plan = result.stdout
                if (match := re.search(r"node (\d+) has a better log", plan)) and int(
                    match[1]
                ) not in lost_nodes:  # A restarted survivor whose holder is lost (G31).
                    keep_node = int(match[1])
                groups_by_node.setdefault(keep_node, []).append(str(group))
            for keep_node, groups in groups_by_node.items():
                self.run_cluster_command(
                    "recover", "--group", ",".join(groups), "--keep-node", keep_node, "--accept-data-loss"
                )

    def repair_channels(self, episode, first_event_index):
        """Runs `credits repair` if the episode had a forced recovery. T2 exempts the time until then, unless the other replica and the tail were intact."""
        if recoveries := [event for event in self.events[first_event_index:] if event["kind"] == "recover"]:
            start, result = time.monotonic(), self.run_command("credits", "repair")
            self.log_event(
                "repair" if not result.returncode else "failed_repair",
                start,
                status=result.returncode,
                output=(result.stdout + result.stderr)[-1500:],
            )
            ledgers = self.run_command("ledger", "list") if self.ledger_time_ms else None
            if ledgers and (ledgers.returncode or LEDGER_PREFIX.decode() not in ledgers.stdout):
                self.log_event("lost_ledger", output=ledgers.stdout + ledgers.stderr)
            if episode != "survivor_loss":
                self.log_event("unrepaired", recoveries[0]["start"])

    def draw_faults(self):
        return RANDOM.choice([[], NETWORK_FAULTS, MILD_FAULTS, ["move_group", "move_leader", "kill", "slow_disk"]])

    def run_quiet(self):
        time.sleep(8)

    def run_chaos(self):
        self.run_faults(RANDOM.choice([ALL_FAULTS, RANDOM.sample(ALL_FAULTS, 4)]), 15)

    def run_moves(self):
        self.run_faults(["move_group"] * 4 + ["move_leader"] + RANDOM.sample(ALL_FAULTS, 4), 15)

    def run_reboots(self):
        self.run_faults(
            [
                "reboot",
                "reboot",
                "reboot_all",
                "reboot_all",
                "kill",
                "cut_racks",
                "move_group",
                "stall_flush",
                "slow_disk",
            ],
            15,
        )

    def run_clocks(self):
        self.run_faults(
            ["step_clock"] * 3
            + ["reboot", "reboot", "reboot_all", "kill", "cut_racks", "pause", "move_leader", "move_group"],
            15,
        )

    def run_all_clocks(self):
        self.run_faults(
            ["step_all_clocks"] * 3 + ["reboot", "kill", "cut_racks", "pause", "move_leader", "move_group"], 12
        )
        for node in self.node_ids:
            self.set_clock_offset(f"node-{node}", 0)

    def run_holders(self):
        """Keeps one rack on one copy, and injects faults into its survivors and holders, also across the peers' return."""
        nodes = self.list_rack(RANDOM.randrange(2))
        peers, duration_s, method = (
            self.list_rack(nodes[0] + 1),
            RANDOM.uniform(5, 11),
            RANDOM.choice(["cut", "cut", "cut_with_witness", "kill", "reboot", "pause"]),
        )
        if method.startswith("cut"):
            isolated = peers * (method == "cut_with_witness")
            rules = self.create_link_rules(nodes, peers) + self.create_witness_rules(isolated)
            thread = threading.Thread(
                target=self.hold_rules,
                args=["cut_racks", rules, duration_s],
                kwargs={"isolated_nodes": isolated, "peerless_nodes": list(self.node_ids)},
            )
        else:
            thread = threading.Thread(
                target=self.stop_temporarily, args=[[f"node-{peer}" for peer in peers], method, duration_s]
            )
        thread.start()
        self.fault_nodes = nodes
        time.sleep(RANDOM.choice([0, 0.1, 1.5]))
        self.run_faults(
            [
                "kill",
                "kill",
                "pause",
                "pause",
                "reboot",
                "terminate",
                "cut_node",
                "cut_link",
                "flap_link",
                "fill_disk",
                "stall_flush",
                "slow_disk",
                "cut_witness",
                "delay_witness",
                "fail_flush",
                "move_group",
            ],
            duration_s + 1,
        )
        self.fault_nodes = None
        thread.join()

    def run_lost_rack(self):
        """Stops a rack until the controller has paired its groups within the other one, and injects faults there and during the return."""
        peers = self.list_rack(RANDOM.randrange(2))
        self.stop_nodes(peers, RANDOM.random() < 0.5)
        self.fault_nodes = self.list_rack(peers[0] + 1)
        time.sleep(RANDOM.choice([3, 6, 9]))
        self.run_faults(
            ["kill", "pause", "reboot", "cut_node", "cut_link", "cut_witness", "slow_disk", "fill_disk"],
            8,
            max_duration_s=2,
        )
        self.fault_nodes = None
        self.start_nodes(peers)
        self.run_faults(self.draw_faults(), 6)

    def run_survivor_loss(self):
        """Loses or rolls back the disk of one survivor, and none of a holder. So every write with tail_protected must survive (G9, G18, G19, G22)."""
        node, uses_copy = RANDOM.choice(self.node_ids), RANDOM.random() < 0.4
        nodes, peers, name = self.list_rack(node), self.list_rack(node + 1), f"node-{node}"
        self.stop_commands()
        thread = threading.Thread(
            target=self.hold_rules,
            args=[
                "cut_survivor",
                self.create_link_rules(nodes, peers) + self.create_witness_rules(peers),
                5 + COPY_AGE_S * uses_copy,
            ],
        )
        thread.start()
        time.sleep(1)
        self.acquire_names([name])
        if uses_copy:
            self.copy_directories([name])
            time.sleep(COPY_AGE_S)
        self.fault_nodes = [other for other in nodes if other != node] or nodes
        self.run_faults(
            RANDOM.choice([[], ["kill", "pause", "cut_node", "fill_disk", "slow_disk"]]),
            RANDOM.uniform(0.5, 2),
            max_duration_s=1,
        )
        self.fault_nodes = None
        self.stop_process(name, True)
        self.replace_directory(name, uses_copy)
        time.sleep(RANDOM.choice([0, 1, 4]))
        self.start_named(name)
        self.held_names.discard(name)
        thread.join()
        self.recover_if_needed([node])

    def run_full(self):
        self.run_faults(["fill_disk"] * 4 + RANDOM.sample(ALL_FAULTS, 4), 15)

    def run_disk_loss(self, is_survivor=False):
        """Wipes, or restores from a copy, one node or one rack."""
        node, uses_copy = RANDOM.choice(self.node_ids), RANDOM.random() < 0.5
        nodes = RANDOM.choice([[node], list(self.node_ids[node % 2 :: 2])])
        names = self.acquire_names([f"node-{node}" for node in nodes])
        if uses_copy:
            self.copy_directories(names)
            time.sleep(RANDOM.choice([0, 2]))
            for name in names * RANDOM.randrange(2):  # A backup of a running node has files of different times.
                for path in list((self.directory / name).iterdir()):
                    subprocess.run(
                        ["cp", path, self.directory / f"{name}.copy"], capture_output=True
                    ) if RANDOM.random() < 0.5 else None
            time.sleep(COPY_AGE_S)

        def lose_disks():
            time.sleep(RANDOM.uniform(1, 4))
            for name in names:
                self.stop_process(name, RANDOM.random() < 0.6)
                self.replace_directory(name, uses_copy)
            time.sleep(RANDOM.choice([0, 0.5, 3]))
            for name in names:
                self.start_named(name)
                self.held_names.discard(name)

        if is_survivor:
            peers = self.node_ids[(node + 1) % 2 :: 2]
            rules = self.create_link_rules(nodes, peers) + self.create_witness_rules(peers)
            threading.Thread(target=self.hold_rules, args=["cut_survivor", rules, 4.5]).start()
        self.run_faults(self.draw_faults(), 7, lose_disks)
        self.recover_if_needed(nodes)

    def run_recovery(self):
        self.run_disk_loss(is_survivor=True)

    def run_damage(self):
        """Damages data files of one rack, which must lose nothing that has two copies."""
        node = RANDOM.choice(self.node_ids)
        self.damage_files(
            node,
            ["*.data"] * 8 + ["manifest", "node"],
            ["flip", "flip", "block", "delete", "truncate"],
            RANDOM.choice([1, 3, 10]),
        )
        self.run_faults(self.draw_faults(), 6)
        time.sleep(4)

    def run_wal_damage(self):
        node, is_running = RANDOM.choice(self.node_ids), RANDOM.random() < 0.4
        is_running or self.stop_nodes([node])
        self.damage_files(
            node,
            ["*.wal"] * 4 + ["manifest", "node", "*"],
            ["flip", "block", "delete", "truncate"],
            RANDOM.choice([1, 1, 3]),
        )
        is_running or self.start_nodes([node])
        self.run_faults(self.draw_faults(), 6)
        self.recover_if_needed([node])

    def run_double_damage(self):
        """Damages both racks, or an only copy. Records can be lost, but no answer may be wrong."""
        self.log_event("loss_allowed")
        node, variant = RANDOM.choice(self.node_ids), RANDOM.choice(["both", "peer_down", "peer_down", "peer_wiped"])
        methods = RANDOM.choice([["flip"], ["flip", "block"], ["flip", "block", "delete", "truncate"]])
        if variant == "both":
            for node in self.node_ids:
                self.damage_files(node, ["*.data"], methods, RANDOM.choice([1, 3, 8]))
        else:
            names = self.acquire_names([f"node-{peer}" for peer in self.node_ids[(node + 1) % 2 :: 2]])
            for name in names:
                self.stop_process(name)
            time.sleep(RANDOM.uniform(2, 7))
            self.damage_files(node, ["*.data"], methods, RANDOM.choice([1, 3, 8]))
            time.sleep(RANDOM.choice([0, 3]))
            for name in names:
                variant == "peer_wiped" and self.replace_directory(name, False)
                self.start_named(name)
                self.held_names.discard(name)
        self.run_faults(self.draw_faults(), 8)
        time.sleep(4)

    def list_rack(self, node):
        return list(self.node_ids[node % 2 :: 2])

    def stop_nodes(self, nodes, is_reboot=False):
        names = self.acquire_names([f"node-{node}" for node in nodes])
        for name in names:  # Otherwise a later node could fence an earlier one.
            self.processes[name].send_signal(signal.SIGSTOP)
        for name in names:
            self.stop_process(name, is_reboot)
        self.log_event("reboot" if is_reboot else "kill", nodes=nodes)

    def start_nodes(self, nodes):
        for node in nodes:
            self.start_named(f"node-{node}")
            self.held_names.discard(f"node-{node}")
        for event in self.events:
            if event["kind"] in ("kill", "reboot") and set(event.get("nodes", ())) & set(nodes):
                event.setdefault("restarted", time.monotonic())
        self.log_event("start", nodes=nodes)

    def run_sweep(self, rack=None):
        """Scans every group while each rack in turn is the only one."""
        for rack in (0, 1) if rack is None else [rack]:
            self.stop_nodes(self.list_rack(rack + 1))
            (self.directory / "history.pickle.sweep").touch()
            time.sleep(2.5)
            self.start_nodes(self.list_rack(rack + 1))
            self.require_settled()

    def run_refill(self):
        """Wipes a rack, and reads from its new replicas. Their key indexes come from the peers' segments."""
        nodes = self.list_rack(RANDOM.randrange(2))
        self.stop_nodes(nodes)
        for node in nodes:
            self.replace_directory(f"node-{node}", False)
        self.start_nodes(nodes)
        self.recover_if_needed(nodes)
        self.require_settled()
        self.run_sweep(nodes[0])

    def run_attested_recovery(self):
        """Recovers groups whose survivor is down. It later returns on its own disk, on an older copy or on an empty disk."""
        nodes = self.list_rack(RANDOM.randrange(2))
        peers = self.list_rack(nodes[0] + 1)
        self.copy_directories([f"node-{node}" for node in nodes])
        self.run_faults(RANDOM.choice([[], ["move_group"]]), 2)
        self.stop_commands()
        variant = RANDOM.choice(["full"] * 3 * bool(DISK_MB) + ["down", "down", "paired"])
        self.resize_disks(
            peers, RANDOM.choice([100, 900])
        ) if variant == "full" else variant == "down" and self.stop_nodes(peers, RANDOM.random() < 0.5)
        time.sleep(10 if variant == "full" else 3)
        self.stop_nodes(nodes, RANDOM.random() < 0.5)
        self.resize_disks(peers) if variant == "full" else variant == "down" and self.start_nodes(peers)
        time.sleep(3.5)
        stopped_nodes, first_event_index = ",".join(map(str, nodes)), len(self.events)

        def recover_groups():
            for peer in peers:
                self.run_cluster_command(
                    "recover",
                    "--all-unavailable",
                    "--keep-node",
                    peer,
                    "--stopped-node",
                    stopped_nodes,
                    "--accept-data-loss",
                    "--timeout",
                    "10s",
                )

        self.run_faults(RANDOM.choice([[], ["delay_witness", "slow_disk"]]), 0, recover_groups)
        if any(event["status"] for event in self.events[first_event_index:] if event["kind"] == "recover"):
            recover_groups()
        self.run_faults(self.draw_faults(), 3)
        disk = RANDOM.choice(["own", "own", "copy", "empty"])
        for node in nodes * (disk != "own"):
            self.replace_directory(f"node-{node}", disk == "copy")
        self.start_nodes(nodes)
        self.run_faults(self.draw_faults(), 3)

    def run_wrong_disk(self):
        """Starts a survivor on an old copy or an empty directory, and then on the right disk (S31)."""
        nodes = self.list_rack(RANDOM.randrange(2))
        names, peers = (
            [f"node-{node}" for node in nodes],
            RANDOM.choice([[], self.list_rack(nodes[0] + 1), self.list_rack(nodes[0] + 1)]),
        )
        self.copy_directories(names)
        self.stop_nodes(peers)
        time.sleep(COPY_AGE_S)
        self.stop_nodes(nodes, RANDOM.random() < 0.5)
        uses_copy = RANDOM.random() < 0.7
        for name in names:
            shutil.rmtree(self.directory / f"{name}.right", ignore_errors=True)
            shutil.copytree(self.directory / name, self.directory / f"{name}.right")
            self.replace_directory(name, uses_copy)
        self.start_nodes(nodes + peers)
        self.run_faults(RANDOM.choice([[], NETWORK_FAULTS]), RANDOM.choice([1, 5, 9]))
        self.stop_nodes(nodes, RANDOM.random() < 0.5)
        for name in names:
            self.replace_directory(name, True, "right")
        self.start_nodes(nodes)
        self.recover_if_needed(nodes)

    def run_clone(self, node=None):
        """Runs a copy of a node at other addresses (G13)."""
        node = RANDOM.choice(self.node_ids) if node is None else node
        self.copy_directories([f"node-{node}"], "clone")
        self.held_names.add("clone")
        self.start_process(
            "clone",
            [
                TWINLOG,
                "node",
                "--node-id",
                node,
                "--rack",
                f"rack-{'ab'[node % 2]}",
                "--data-dir",
                self.directory / f"node-{node}.clone",
                "--client-address",
                f"{self.host}:17900",
                "--peer-address",
                f"{self.host}:17901",
                "--marker-file",
                self.marker_directory / f"clone-{len(self.events)}",
                *self.store_flags,
            ],
        )
        self.run_faults(self.draw_faults(), 8)
        self.stop_process("clone")

    def run_drain(self):
        node = RANDOM.choice(self.node_ids)
        self.start_command("drain-node", node)
        self.run_faults(self.draw_faults(), 6)
        self.stop_commands()
        wait_until(
            lambda: not self.run_cluster_command("add-node", self.endpoints[node], "--no-rebalance").returncode, 20, 1
        )
        self.start_command("rebalance")
        self.run_faults(self.draw_faults(), 6)

    def expect_service(self, variant, kinds, delay_s=3, duration_s=4):
        """Records a window in which calls of kinds must be served."""
        time.sleep(delay_s)
        start, stubs = time.monotonic(), list(map(create_stub, self.endpoints))

        def is_served(group):  # The load can pause in a group, or wait in calls from before the window.
            for stub in itertools.cycle(RANDOM.sample(stubs, len(stubs))):
                with contextlib.suppress(grpc.RpcError):
                    return stub.Get(log_pb2.GetRequest(group=group, keys=[b"absent"]), timeout=0.5)
                if time.monotonic() > start + duration_s:
                    return False
                time.sleep(0.02)

        with ThreadPoolExecutor(self.group_count) as executor:
            silent_groups = [
                group for group, reply in enumerate(executor.map(is_served, range(self.group_count))) if not reply
            ]
        time.sleep(max(0, start + duration_s - time.monotonic()))
        self.log_event("expect_service", start, variant=variant, kinds=kinds, silent_groups=silent_groups)

    def run_availability(self):
        """Holds one row of the table of availability (G23 to G34)."""
        node, all_kinds, witness_names = (
            RANDOM.choice(self.node_ids),
            ["append", "get", "read", "scan", "trim"],
            STORE_NAMES,
        )
        nodes, peers, threads = RANDOM.choice([[node], self.list_rack(node)]), self.list_rack(node + 1), []
        variant = RANDOM.choice(
            os.environ.get(
                "VARIANTS",
                "stop cut cut one_way one_way one_link full full slow_flush stall no_witness no_witness solo_no_witness "
                "both_full solo_full crash_both reboot_survivor one_witness",
            ).split()
        )
        self.log_event("variant", variant=variant, nodes=nodes)

        def start_thread(target, *arguments):
            threads.append(threading.Thread(target=target, args=arguments))
            threads[-1].start()

        def create_disk_rules(nodes, **fault):
            return [(f"node-{node}", "disk", fault) for node in nodes]

        rules = {
            "cut": self.create_link_rules(nodes, peers) + self.create_witness_rules(RANDOM.choice([[], nodes])),
            "one_way": self.create_link_rules(*RANDOM.sample([nodes, peers], 2), is_one_way=True)
            + self.create_witness_rules(RANDOM.choice([[], nodes])),
            "one_link": self.create_link_rules([node], [RANDOM.choice(peers)]),
            "full": create_disk_rules(nodes, full=True),
            "slow_flush": create_disk_rules(nodes, flush_delay_ms=RANDOM.choice([600, 2000])),
            "both_full": create_disk_rules(self.node_ids, full=True),
        }
        if variant in ("full", "both_full", "solo_full") and DISK_MB:
            self.stop_nodes(peers * (variant == "solo_full"))
            time.sleep(2 * (variant == "solo_full"))
            self.resize_disks(nodes if variant == "full" else self.node_ids, RANDOM.choice([0, 16, 200, 900]))
            self.expect_service(variant, all_kinds if variant == "full" else all_kinds[1:4], duration_s=7)
            self.resize_disks(self.node_ids)
            self.start_nodes(peers * (variant == "solo_full"))
        elif variant in rules:
            start_thread(self.hold_rules, "fill_disk" if "full" in variant else variant, rules[variant], 7.5)
            self.expect_service(variant, all_kinds[1:4] if variant == "both_full" else all_kinds)
        elif variant in ("stop", "one_witness"):
            start_thread(
                self.stop_temporarily,
                [f"{MEMBER_PREFIX}-{node % 3}", "relay-0"] * (variant != "stop"),
                RANDOM.choice(["kill", "pause"]),
                8,
            )
            start_thread(
                self.stop_temporarily,
                [f"node-{node}" for node in nodes],
                RANDOM.choice(["kill", "pause", "terminate", "reboot"]),
                8,
            )
            self.expect_service(variant, all_kinds)
        elif variant == "stall":
            self.set_flush_stall(f"node-{node}", True)
            self.expect_service(variant, all_kinds)
            self.set_flush_stall(f"node-{node}", False)
        elif variant in ("no_witness", "solo_no_witness"):
            is_solo = variant == "solo_no_witness"
            self.stop_nodes(peers * is_solo)
            time.sleep(6 if is_solo else 0)
            start_thread(self.stop_temporarily, witness_names, RANDOM.choice(["kill", "pause"]), 9)
            time.sleep(0.5)
            if not is_solo:
                is_trusted = (
                    "shard.trust_restart_marker=true" in self.settings
                )  # Otherwise a restarted node waits for the witness (G24).
                self.stop_temporarily(
                    [f"node-{node}" for node in RANDOM.choice([[], nodes, self.node_ids]) if is_trusted], "kill", 0.1
                )
                time.sleep(1.5 * is_trusted)
            time.sleep(3) if is_solo else self.expect_service(
                variant, all_kinds, duration_s=3
            )  # G28: a group on one copy need not serve.
            self.start_nodes(peers * is_solo)
        elif variant in ("crash_both", "reboot_survivor"):
            self.stop_nodes(list(self.node_ids) if variant == "crash_both" else peers)
            time.sleep(6 * (variant != "crash_both"))
            self.stop_nodes(self.list_rack(node), True)
            self.start_nodes(self.list_rack(node))
            self.expect_service(variant, all_kinds, delay_s=6)
            self.start_nodes(peers)
        for thread in threads:
            thread.join()

    def run_planned(self):
        """Moves must acknowledge nothing on one copy (O8), and the Rust client must report no error in them or in a restart (O23)."""
        time.sleep(1)
        start, variant = time.monotonic(), RANDOM.choice(["move", "restart"])
        for _ in range(4):
            if variant == "move":
                self.run_cluster_command(
                    RANDOM.choice(["move-group", "move-leader"]),
                    RANDOM.randrange(2),
                    "--to",
                    RANDOM.choice(self.node_ids),
                )
            else:
                self.stop_temporarily([f"node-{RANDOM.choice(self.node_ids)}"], "terminate", RANDOM.choice([0, 1]))
                self.require_settled()
        self.log_event(
            "expect_service", start, variant=variant, kinds=["append", "get"], min_copies=2 if variant == "move" else 1
        )

    def recover_from_rack(self, keep_nodes, stopped_nodes=()):
        """Recovers each group that is not paired from its leader, or else from its placed node in keep_nodes."""
        status, placements, groups_by_node = self.get_status(), self.list_placements(), {}
        for entry in status["unavailable_groups"]:
            arguments = [
                "cluster",
                "recover",
                "--group",
                entry["group"],
                "--dry-run",
                "--json",
                *["--stopped-node", ",".join(map(str, stopped_nodes))] * bool(stopped_nodes),
            ]
            plans = [
                json.loads(result.stdout)["groups"][0] | {"node": node}
                for node in keep_nodes
                if not (result := self.run_command(*arguments, "--keep-node", node)).returncode
            ]
            if plans:
                best = max(
                    plans,
                    key=lambda plan: (
                        [(plan["kept_replica"] or {}).get(name, 0) for name in ("generation", "last_index")]
                        + [plan["node"] in placements[entry["group"]]]
                    ),
                )
                groups_by_node.setdefault(best["node"], []).append(entry["group"])
                self.log_event("unavailable", **entry, plan=best)
        for entry in status["single_copy_groups"] * (not stopped_nodes):
            groups_by_node.setdefault(entry["leader_node_id"], []).append(entry["group"])
            self.log_event("unpaired", **entry)
        for node, groups in groups_by_node.items():
            self.run_cluster_command(
                "recover",
                "--group",
                ",".join(map(str, groups)),
                "--keep-node",
                node,
                "--accept-data-loss",
                "--timeout",
                "8s",
                *["--stopped-node", ",".join(map(str, stopped_nodes))] * bool(stopped_nodes),
            )

    def run_walk(self):
        """Takes random steps without waiting for the cluster in between, and then follows the runbook. Only one rack loses disks."""
        lossy_nodes = self.list_rack(RANDOM.randrange(2))
        safe_nodes, down_nodes, is_store_lost, has_backup = (
            self.list_rack(lossy_nodes[0] + 1),
            set(),
            False,
            RANDOM.random() < 0.4,
        )
        if has_backup:
            self.copy_directories(STORE_NAMES)
            time.sleep(COPY_AGE_S)
        steps = (
            ["stop"] * 3
            + ["start"] * 3
            + ["move"] * 2
            + ["reboot", "cut", "wipe", "wipe", "lose_store", "rebuild", "rebuild", "recover", "recover"]
        )
        for step in RANDOM.choices(steps, k=RANDOM.randint(6, 16)):
            nodes = RANDOM.choice([[RANDOM.choice(self.node_ids)], lossy_nodes, safe_nodes])
            if step == "stop":
                self.stop_nodes(nodes, RANDOM.random() < 0.4)
                down_nodes.update(nodes)
            elif step in ("start", "reboot", "wipe"):
                nodes = [
                    node for node in nodes if node in {"start": down_nodes, "reboot": nodes, "wipe": lossy_nodes}[step]
                ]
                self.stop_nodes(nodes, step == "reboot" or RANDOM.random() < 0.5)
                for node in nodes * (step == "wipe"):
                    self.replace_directory(f"node-{node}", False)
                self.start_nodes(nodes)
                down_nodes.difference_update(nodes)
            elif step in ("move", "cut"):
                self.stop_commands()
                self.inject_fault("move_group" if step == "move" else RANDOM.choice(NETWORK_FAULTS))
            elif step == "lose_store":
                self.stop_commands()
                for name in STORE_NAMES:
                    self.stop_process(name, True)
                for name in STORE_NAMES:
                    self.replace_directory(name, has_backup)
                    self.start_named(name)
                is_store_lost = True
            elif step == "rebuild" and is_store_lost:
                self.run_cluster_command(
                    "rebuild-store", "--timeout", "2s", *["--disks-are-current"] * RANDOM.randrange(2)
                )
            elif step == "recover" and not is_store_lost:
                self.stop_commands()
                self.stop_nodes(lossy_nodes)
                self.start_nodes(sorted(down_nodes.intersection(safe_nodes)))
                down_nodes = set(lossy_nodes)
                time.sleep(COPY_AGE_S)
                self.recover_from_rack(safe_nodes, lossy_nodes)
            time.sleep(RANDOM.choice([0, 0.2, 1, 1, 3]))
        self.stop_commands()
        self.start_nodes(sorted(down_nodes))
        for _ in range(3):
            if wait_until(self.is_settled, COPY_AGE_S + 2):
                return
            if is_store_lost:
                self.run_cluster_command("rebuild-store", "--timeout", "3s", "--disks-are-current")
            if not wait_until(self.is_settled, 6):
                self.recover_from_rack(safe_nodes)

    def run_site_loss(self):
        """Loses the store while groups are solo or moving, with reboots. No disk of a leader is lost, so no write may be."""
        names, uses_copy, peers = STORE_NAMES, RANDOM.random() < 0.5, self.list_rack(RANDOM.randrange(2))
        if uses_copy:
            self.copy_directories(names)
            time.sleep(COPY_AGE_S)
        self.run_faults(["move_group", "move_group", "cut_racks", "kill"], RANDOM.choice([0, 3]))
        down_nodes = RANDOM.choice([[], peers, peers, peers[:1]])
        self.stop_nodes(down_nodes, RANDOM.random() < 0.5)
        self.inject_fault("move_group")
        time.sleep(RANDOM.choice([0.1, 0.3, 2]))
        rebooted_nodes = [
            node
            for node in RANDOM.choice([[], self.node_ids, self.node_ids, self.list_rack(0)])
            if node not in down_nodes
        ]
        for name in self.acquire_names(names):
            self.stop_process(name, True)
        self.stop_commands()
        time.sleep(RANDOM.choice([0, 1]))
        self.stop_nodes(rebooted_nodes, RANDOM.random() < 0.8)
        for name in names:
            self.replace_directory(name, uses_copy)
            self.start_named(name)
            self.held_names.discard(name)
        self.start_nodes(rebooted_nodes)
        time.sleep(3)
        if RANDOM.random() < 0.5:
            self.start_command("rebuild-store", "--timeout", "3s", *["--disks-are-current"] * RANDOM.randrange(2))
            time.sleep(RANDOM.choice([0.03, 0.1, 1, 3]))
            self.stop_commands()
        self.start_nodes(down_nodes)
        for attempt in range(4):
            time.sleep(2)
            arguments = [
                "rebuild-store",
                "--timeout",
                "5s",
                *["--disks-are-current"] * (attempt > 0 or RANDOM.randrange(2)),
            ]
            self.run_faults(
                RANDOM.choice([[], NETWORK_FAULTS, ["kill", "reboot"]]) * (attempt == 0),
                0,
                lambda: self.run_cluster_command(*arguments),
            )
            if wait_until(self.is_settled, 4):
                return
        for entry in self.status["single_copy_groups"]:
            self.log_event("unpaired_after_rebuild", **entry)

    def run_store_loss(self):
        names, uses_copy = STORE_NAMES, RANDOM.random() < 0.5
        if uses_copy:
            self.copy_directories(names)
            time.sleep(COPY_AGE_S)
            self.run_faults(self.draw_faults(), RANDOM.choice([0, 6]))
        self.acquire_names(names)

        def lose_store():
            time.sleep(RANDOM.uniform(0, 3))
            for name in names:
                self.stop_process(name, True)
            for name in names:
                self.replace_directory(name, uses_copy)
                self.start_named(name)
                self.held_names.discard(name)

        self.run_faults(RANDOM.choice([self.draw_faults(), ALL_FAULTS]), 6, lose_store)
        self.stop_commands()
        for attempt in range(6):
            time.sleep(2)
            self.restart_exited()
            if not self.run_cluster_command(
                "rebuild-store", "--timeout", "15s", *["--disks-are-current"] * (attempt > 1)
            ).returncode:
                break


def compare_replicas(cluster, placements):
    """G3: stops the cluster, and compares the entries that both replicas of each group have."""
    for name in list(cluster.processes):
        cluster.stop_process(name)
    for group, nodes in enumerate(placements[:8]):
        results = [
            cluster.run_command("dump", "--data-dir", cluster.directory / f"node-{node}", "--group", group, "--json")
            for node in nodes
        ]
        first, second = (
            {entry["index"]: entry for entry in map(json.loads, result.stdout.splitlines()) if "checksum" in entry}
            for result in results
        )
        indexes = sorted(first.keys() & second.keys())
        differences = [(first[index], second[index]) for index in indexes if first[index] != second[index]]
        cluster.log_event(
            "divergent_replicas" if differences else "dump",
            group=group,
            entry_count=len(indexes),
            differences=differences[:1],
            errors=[result.stderr for result in results],
        )


def run_history():
    signal.signal(
        signal.SIGUSR1, signal.SIG_IGN
    )  # Inherited, so that a process survives the signal before it has a handler.
    with FaultCluster() as cluster:
        directory, load = cluster.directory, None
        if "TLS" in os.environ or "certificates" in EPISODES:
            cluster.enable_tls()
        for node in cluster.node_ids if DISK_MB else ():
            (directory / f"node-{node}").mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m", "none", directory / f"node-{node}"], check=True
            )
        for name in ([f"node-{node}" for node in cluster.node_ids] + STORE_NAMES * (STORE == "cas")) * HAS_POWER_CUTS:
            (directory / name).mkdir()
            subprocess.run(
                ["mkfs.ext4", "-q", "-b", "4096", "-J", "size=4", directory / f"{name}.img", "128M"],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            cluster.mount_image(name)
        for name in STORE_NAMES * (STORE != "cas"):
            cluster.start_named(name)
        for index in range(len(cluster.relay_addresses)):
            cluster.start_named(f"relay-{index}")
        init_flags = ["--leader-rack", os.environ["LEADER_RACK"]] if "LEADER_RACK" in os.environ else []
        cluster.start_cluster(cluster.group_count, init_flags, has_cas_service=STORE == "cas")
        settings = {
            "seed": SEED,
            "endpoints": cluster.endpoints,
            "group_count": cluster.group_count,
            "max_duration_s": DURATION_S + 200,
            "large_value_bytes": RANDOM.choice([2000, 20000, 100000]),
            "trim_weight": RANDOM.choice([0, 0.3, 1, 3]),
            "node_settings": cluster.settings,
            "window_s": RANDOM.choice([604800, 604800, 15, 4]),
            "wall_offset_s": time.time() - time.monotonic(),
            "store": STORE,
            "has_tls": "HISTORY_TLS_HOST" in os.environ,
            "has_ledger": os.environ.get("LEDGER") != "0",
            "has_holding_cursor": RANDOM.random() < 0.6,
            "has_backup": RANDOM.random() < 0.6,
        }
        settings["retention_s"] = RANDOM.choice([0, 5, 15]) if settings["has_holding_cursor"] else 0
        settings.update(json.loads(os.environ.get("LOAD_SETTINGS", "{}")))
        for name in cluster.backup_names * settings["has_backup"]:
            cluster.start_backup(name)
        cluster.run_cluster_command(
            "retention",
            "--retention-age",
            f"{settings['retention_s']}s",
            "--idempotency-window",
            f"{settings['window_s']}s",
            "--yes",
        )
        if not cluster.old_names:
            cluster.declare_ledger()
        cluster.require_settled()
        stop_event = threading.Event()
        log_watcher = threading.Thread(target=cluster.watch_logs, args=[stop_event])
        log_watcher.start()
        archive = ArchiveLoad(cluster, SEED) if settings["has_backup"] else None
        try:
            load = subprocess.Popen(
                [sys.executable, SCRIPT_DIRECTORY / "load.py", json.dumps(settings), directory / "history.pickle"]
            )
            cluster.load_start_time = time.monotonic()
            end_time = cluster.load_start_time + DURATION_S
            time.sleep(4)
            try:
                while time.monotonic() < end_time:
                    episode = RANDOM.choice(EPISODES)
                    first_event_index = len(cluster.events)
                    cluster.log_event("episode", name=episode)
                    with (
                        cluster.slow_down_node(RANDOM.choice(cluster.node_ids))
                        if HAS_SLOW_NODE
                        else contextlib.nullcontext()
                    ):
                        getattr(cluster, "run_" + episode)()
                    cluster.stop_commands()
                    cluster.require_settled()
                    cluster.repair_channels(episode, first_event_index)
                    time.sleep(RANDOM.choice([0.2, 2]))
                index_bytes = sum(cluster.read_metric(node, "storage_scan_index_bytes") for node in cluster.node_ids)
                cluster.log_event("scan_index" if index_bytes else "no_scan_index")
                cluster.run_sweep()
            except NotRestored:
                pass
            (directory / "history.pickle.stop").touch()
            archive and archive.stop_rounds()
            load.wait(100)
            if not any(event["kind"] == "not_restored" for event in cluster.events):
                placements = cluster.list_placements()
                if settings["has_backup"]:
                    finish_backup(cluster, archive)
                compare_replicas(cluster, placements)
        finally:
            cluster.stop_commands()
            load and load.kill()
            stop_event.set()
            log_watcher.join()
        for name in list(cluster.processes):
            cluster.stop_process(name)
        cluster.read_new_log_lines()
        for path in directory.glob("[!e]*-?.log"):  # Not those of etcd.
            if "only a refill of the log restores" in path.read_text(errors="replace"):
                cluster.log_event("needs_refill", name=path.name)
            for line in re.findall(r".*(?:panicked|halted|disagree on|conflict).*", path.read_text(errors="replace"))[
                :2
            ]:
                cluster.log_event("bad_log_line", name=path.name, line=line[:700])
        (directory / "run.json").write_text(
            json.dumps({"settings": settings, "events": cluster.events, "replica_events": cluster.replica_events})
        )
        print("settings:", *cluster.settings)
        print(f"seed {SEED} {EPISODES} nodes={len(cluster.endpoints)} groups={cluster.group_count} {STORE} {directory}")
        status = subprocess.run([sys.executable, SCRIPT_DIRECTORY / "check.py", directory]).returncode
        if status:
            os.environ["KEEP_CLUSTER_DIRECTORY"] = "1"
    sys.exit(status)


run_history()
