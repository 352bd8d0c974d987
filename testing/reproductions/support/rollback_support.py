"""A ProcessCluster with link cuts, directory copies and mixed releases, and helpers that read balances and WAL frames."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time

import wal_support
from support import (
    TWINLOG,
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    describe_error,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
WITNESS_NAMES = [f"witness-{index}" for index in range(3)]


class FaultCluster(ProcessCluster):
    """Each process runs `binary`, unless `binaries` has another one under its name."""

    def __init__(self, node_count=2, node_flags=(), binary=TWINLOG):
        super().__init__(node_count, node_flags)
        self.binary, self.binaries = binary, {}

    def start_process(self, name, command, environment=None):
        if command[0] == TWINLOG:
            command = [self.binaries.get(name, self.binary), *command[1:]]
            if command[1] == "witness" and "0.1.0" in subprocess.check_output([command[0], "--version"], text=True):
                command = command[: command.index("--marker-dir")]  # Release 0.1.0 lacks the flags from this one on.
        super().start_process(name, command, environment)

    def run_command(self, *arguments, binary=None, input_text=None):
        return super().run_command(*arguments, binary=binary or self.binary, input_text=input_text)

    def migrate_cluster(self, stopped_node_id=None):
        """Migrates the cluster, and starts every process except node stopped_node_id with $TWINLOG."""
        node_ids = self.migrate_nodes()
        self.binary = TWINLOG
        for index in range(3):
            self.start_witness(index)
        for node_id in node_ids:
            if node_id != stopped_node_id:
                self.start_node(node_id)

    def run_cluster_command(self, *arguments, binary=None, check=True):
        """Runs and prints `twinlog cluster` with arguments, and returns the CompletedProcess."""
        store_flags = [] if arguments[0] in ("recover", "status") else self.store_flags
        result = self.run_command("cluster", *arguments, *store_flags, binary=binary)
        lines = result.stdout.splitlines()[-14:] + result.stderr.splitlines()[-2:]
        print(
            f"$ twinlog cluster {' '.join(map(str, arguments))}",
            *lines,
            f"[exit status {result.returncode}]",
            sep="\n  ",
        )
        assert not (check and result.returncode), f"cluster {arguments[0]} exited with status {result.returncode}"
        return result

    def start_led_by_node_0(self, **options):
        """Starts the cluster with one group, and waits until node 0 leads it."""
        self.start_cluster(1, **options)
        self.wait_until_leading(0)

    def wait_until_leading(self, node_id, timeout_s=30):
        state = self.read_balance(node_id, timeout_s, no_forward=True)
        assert not isinstance(state, str), f"node {node_id} does not lead after timeout_s={timeout_s}: {state}"

    def start_with_other_route(self, name, node_id=0):
        """Starts node_id on the directory name, with its own addresses, and returns an index into endpoints.

        The process binds other ports. So it is a machine to which only the clients of that endpoint are routed.
        """
        index = len(self.endpoints)
        self.endpoints.append(f"{self.host}:{self.CLIENT_PORT + index}")
        (self.marker_directory / name).mkdir(exist_ok=True)
        self.start_process(
            name,
            [
                TWINLOG,
                "node",
                "--node-id",
                node_id,
                "--rack",
                f"rack-{'ab'[node_id % 2]}",
                "--data-dir",
                self.directory / name,
                "--client-address",
                self.endpoints[node_id],
                "--peer-address",
                self.get_peer_address(node_id),
                "--set",
                f"client_listen_address={self.endpoints[index]}",
                "--set",
                f"peer_listen_address={self.get_peer_address(index)}",
                "--marker-file",
                self.marker_directory / name / "marker",
                "--fault-file",
                self.directory / f"{name}.faults",
                *self.store_flags,
                *self.node_flags,
            ],
        )
        return index

    def set_cuts(self, node_id, peers=False, witness=False, clients=False):
        """Cuts exactly the selected links of node_id. A running node has applied that when this returns."""
        other_ids = [other_id for other_id in range(len(self.endpoints)) if other_id != node_id and peers]
        remotes = [
            address for other_id in other_ids for address in (self.get_peer_address(other_id), self.endpoints[other_id])
        ]
        remotes += self.witness_addresses * witness + ["clients"] * clients
        applied_path = self.directory / f"node-{node_id}.faults.applied"
        applied_path.unlink(missing_ok=True)
        self.set_faults(node_id, {"links": [create_cut_rule(remotes)] if remotes else []})
        if f"node-{node_id}" in self.processes:
            assert wait_until(applied_path.exists, 10, 0.002), f"node {node_id} has not applied its faults after 10 s"

    @contextlib.contextmanager
    def pause_processes(self, *names):
        processes = [self.processes[name] for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for process in processes:
                process.send_signal(signal.SIGCONT)

    def cut_power(self, *names):
        """Kills the processes of names at one moment, and deletes their restart markers."""
        with self.pause_processes(*names):
            for name in names:
                self.stop_process(name, delete_marker=True)

    def save_snapshots(self, *names):
        """Copies the data directory and the restart marker of each of names, all at one moment."""
        with self.pause_processes(*names):
            for name in names:
                replace_directory(self.directory / name, self.directory / f"{name}-snapshot")
                replace_directory(self.marker_directory / name, self.marker_directory / f"{name}-snapshot")

    def restore_snapshots(self, *names, with_marker=False):
        for name in names:
            replace_directory(self.directory / f"{name}-snapshot", self.directory / name)
            if with_marker:
                replace_directory(self.marker_directory / f"{name}-snapshot", self.marker_directory / name)

    def restore_memory_image(self, name):
        """Restores the snapshot of name as the revert of a virtual machine does, after which its marker is no copy."""
        self.restore_snapshots(name, with_marker=True)
        self.adopt_marker(name)

    def adopt_marker(self, name):
        """Rewrites the origin file of the restart marker of name, so that it has the marker's inode and change time."""
        origin_paths = list((self.marker_directory / name).glob("*.origin"))
        # Release 0.5.0, on which the scripts must still run, writes no such file.
        is_expected = " 0.5." not in subprocess.check_output([self.binary, "--version"], text=True)
        assert origin_paths or not is_expected, f"the marker of {name} has no origin file"
        for origin_path in origin_paths:
            boot_id, status = origin_path.read_text().split(" ")[0], origin_path.with_suffix("").stat()
            origin_path.write_text(f"{boot_id} {status.st_ino} {status.st_ctime_ns // 10**6:020}\n")

    def append_payment(self, node_id, delta, timeout_s=30, **fields):
        """Adds delta to the balance through node_id, and prints and returns the reply."""
        request = create_payment(0, delta=delta)
        request.MergeFrom(log_pb2.AppendRequest(**fields))
        reply = append_with_retries([create_stub(self.endpoints[node_id])], request, timeout_s)
        print(
            f"node {reply.header.leader_node_id} acknowledges {delta:+}: balance {reply.balances[0]}, offset {reply.first_offset}, "
            f"copies {reply.copies}, generation {reply.header.generation}"
        )
        return reply

    def try_payment(self, node_id, delta, timeout_s, **fields):
        """Like append_payment, but returns None after an error."""
        try:
            return self.append_payment(node_id, delta, timeout_s, **fields)
        except grpc.RpcError as error:
            print(f"node {node_id} does not acknowledge {delta:+}: {describe_error(error)[:260]}")

    def read_balance(self, node_id, timeout_s=15, no_forward=False):
        """Returns (generation, balance), or the text of the last error after timeout_s."""
        stub, deadline = create_stub(self.endpoints[node_id]), time.monotonic() + timeout_s
        while True:
            try:
                reply = stub.Get(log_pb2.GetRequest(group=0, keys=[b"alice"], no_forward=no_forward), timeout=2)
                return reply.header.generation, int(reply.results[0].record.value or 0)
            except grpc.RpcError as error:
                if time.monotonic() > deadline:
                    return describe_error(error)[:300]
                time.sleep(0.1)

    def count_records_after_return(self, node_id):
        """Runs the stopped node_id for 8 s, and returns the number of records in its replica and its archive."""
        self.start_node(node_id)
        time.sleep(8)
        self.stop_process(f"node-{node_id}")
        self.print_log_lines('removing replica|event="stopped"')
        arguments = ["dump", "--data-dir", self.directory / f"node-{node_id}", "--group", 0, "--records", "--json"]
        outputs = [self.run_command(*arguments, *flags).stdout for flags in ([], ["--archived"])]
        return sum(output.count('"value_base64"') for output in outputs)

    def get_record_counter(self, node_id):
        return self.get_metrics(node_id)["record_counter"]

    def wait_for_next_record(self, node_id):
        """Returns just after node_id has written its node record to the store."""
        counter = self.get_record_counter(node_id)
        assert wait_until(lambda: self.get_record_counter(node_id) > counter, 15, 0.003), (
            f"node {node_id} wrote no record in 15 s"
        )

    def list_wal_frames(self, node_id):
        """Returns (path, position, bytes) of each frame in the WAL of a stopped node, in the order of writing."""
        return wal_support.list_frames(self.directory / f"node-{node_id}")

    def find_wal_bytes(self, node_id, pattern):
        """Returns (path, position) of the first occurrence of pattern in the WAL of a stopped node."""
        return wal_support.find_bytes(self.directory / f"node-{node_id}", pattern)


def create_cut_rule(remotes):
    return {"remotes": remotes, "outbound": {"cut": True}, "inbound": {"cut": True}}


def replace_directory(source_path, target_path):
    shutil.rmtree(target_path, ignore_errors=True)
    if source_path.exists():
        shutil.copytree(source_path, target_path)


def flip_bit(path, position):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 1]), position)


def report_balance(reply, state):
    """Passes if state, a result of read_balance, has the balance of reply, another generation, or is an error."""
    generation, balance = reply.header.generation, reply.balances[0]
    expected = f"balance {balance} in generation {generation}, an error, or a new generation"
    if isinstance(state, str):
        report_result(expected, state, not IS_CONTROL)
    report_result(
        expected, f"balance {state[1]} in generation {state[0]}", state[0] != generation or state[1] == balance
    )


def enter_mount_namespace():
    """Runs the script again in its own mount namespace, which needs root or user namespaces."""
    if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
        command = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
        subprocess.check_call([*command, "true"])
        os.execvpe("unshare", [*command, sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})
