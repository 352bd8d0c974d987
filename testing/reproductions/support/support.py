"""Clusters, gRPC stubs and result reporting for the reproduction scripts.

Run a script from the project's root, with a Python that has grpcio and grpcio-tools:

    TWINLOG=target/release/twinlog PYTHONPATH=testing/reproductions/support python3 testing/reproductions/AREA/NAME.py

The stubs are generated from ./proto. $TWINLOG_0_N is the binary of release 0.N.0. cc, etcd and minio come from PATH.
The last line of a script starts with PASS (exit status 0), FAIL (1: the fault exists) or ERROR (2: a step did not complete).
All files are in temporary directories, which are deleted at exit. KEEP_CLUSTER_DIRECTORY=1 keeps the data and the logs.
"""

import itertools
import errno
import json
import os
import random
import re
import runpy
import shutil
import signal
import struct
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_NAME = Path(sys.argv[0]).stem
IS_CONTROL = "--control" in sys.argv
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
FINAL_STATUS_NAMES = ("FAILED_PRECONDITION", "INVALID_ARGUMENT", "NOT_FOUND", "PERMISSION_DENIED")
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 8 << 20),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_reconnect_backoff_ms", 300),
    ("grpc.initial_reconnect_backoff_ms", 100),
]


def report_result(expected, got, is_correct):
    """Prints expected, got and the result line, and exits."""
    got = " ".join(str(got).split())
    print(f"expected: {expected}\ngot:      {got}\n{'PASS' if is_correct else 'FAIL'} {SCRIPT_NAME}: {got}")
    sys.exit(0 if is_correct else 1)


def run_variant(file_name, *flags):
    """Runs the script file_name, from the directory of the current script, with flags added to its arguments."""
    sys.argv += flags
    runpy.run_path(str(Path(sys.argv[0]).with_name(file_name)))


def report_exception(exception_type, exception, stack_trace):
    traceback.print_exception(exception_type, exception, stack_trace)
    print(f"ERROR {SCRIPT_NAME}: {exception_type.__name__}: {' '.join(str(exception).split())[:300]}")
    sys.exit(2)


def raise_interrupt(signal_number, _):
    raise KeyboardInterrupt(f"received signal {signal_number}")


def get_unix_ms():
    return time.time_ns() // 10**6


def find_binary(variable_name):
    """Returns the absolute path of the executable that the environment variable variable_name names."""
    path = shutil.which(os.environ.get(variable_name, ""))
    assert path, f"${variable_name}={os.environ.get(variable_name)!r} is not an executable file"
    return os.path.abspath(path)


def import_stubs():
    from grpc_tools import protoc

    proto_paths = [str(path) for path in Path("proto").rglob("*.proto")]
    assert proto_paths, f"{Path('proto').resolve()} has no .proto file: run the script from the project's root"
    with tempfile.TemporaryDirectory(prefix="twinlog-stubs-") as output_directory:
        flags = ["-Iproto", f"--python_out={output_directory}", f"--grpc_python_out={output_directory}"]
        assert protoc.main(["protoc", *flags, *proto_paths]) == 0, f"protoc failed on {proto_paths}"
        sys.path.insert(0, output_directory)
        from twinlog.v1 import admin_pb2, admin_pb2_grpc, log_pb2, log_pb2_grpc

        sys.path.remove(output_directory)
    return admin_pb2, admin_pb2_grpc, log_pb2, log_pb2_grpc


sys.excepthook = report_exception
sys.stdout.reconfigure(line_buffering=True)
signal.signal(signal.SIGTERM, raise_interrupt)
os.environ.update(GRPC_VERBOSITY="NONE", GRPC_ENABLE_FORK_SUPPORT="0")  # grpc reads these at import.
import grpc  # noqa: E402

TWINLOG = find_binary("TWINLOG")
admin_pb2, admin_pb2_grpc, log_pb2, log_pb2_grpc = import_stubs()


def wait_until(condition, timeout_s, interval_s=0.2):
    """Returns the first true result of condition, or its last result after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def create_channel(address):
    return grpc.insecure_channel(address, CHANNEL_OPTIONS)


def create_async_channel(address):
    return grpc.aio.insecure_channel(address, CHANNEL_OPTIONS)


def create_stub(address):
    return log_pb2_grpc.LogStub(create_channel(address))


def create_async_stub(address):
    return log_pb2_grpc.LogStub(create_async_channel(address))


def create_payment(group, idempotency_key=None, key=b"alice", delta=1):
    """Returns an AppendRequest that adds delta to the balance of key. The default idempotency_key is random."""
    records = [log_pb2.NewRecord(key=key, add=log_pb2.BalanceChange(delta=delta))]
    return log_pb2.AppendRequest(group=group, idempotency_key=idempotency_key or os.urandom(16), records=records)


def append_with_retries(stubs, request, timeout_s=30, attempt_timeout_s=2):
    """The retry loop of docs/reference/api.md. Raises the last error after timeout_s."""
    deadline = time.monotonic() + timeout_s
    for stub in itertools.cycle(stubs):
        try:
            return stub.Append(request, timeout=attempt_timeout_s)
        except grpc.RpcError as error:
            if error.code().name in FINAL_STATUS_NAMES or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def describe_error(rpc_error):
    return f"{rpc_error.code().name}: {rpc_error.details()}"


def decode_error(rpc_error):
    for name, value in rpc_error.trailing_metadata() or ():
        if name == "twinlog-error-bin":
            return log_pb2.Error.FromString(value)
    return log_pb2.Error(message=str(rpc_error.details()))


def get_error_name(rpc_error):
    code = decode_error(rpc_error).code
    return log_pb2.ErrorCode.Name(code).removeprefix("ERROR_CODE_") if code else rpc_error.code().name


def get_leader(stub):
    """Returns the node ID of the leader of group 0, or None if no leader answers."""
    try:
        return stub.Read(log_pb2.ReadRequest(group=0, max_records=1), timeout=2).header.leader_node_id
    except grpc.RpcError as rpc_error:
        error = decode_error(rpc_error)
        return error.header.leader_node_id if error.code == log_pb2.ERROR_CODE_OFFSET_OUT_OF_RANGE else None


def load_keys(address, key_count, value_bytes, timeout_s=600):
    """Appends key_count expiring records with unique keys to group 0."""
    append_bytes = create_channel(address).unary_unary("/twinlog.v1.Log/Append")
    record = log_pb2.NewRecord(key=b"K" * 10, value=b"v" * value_bytes, expires=True)
    template = (
        log_pb2.AppendRequest(records=[record]).SerializeToString().replace(b"%", b"%%").replace(b"K" * 10, b"%010d")
    )
    header, deadline = log_pb2.AppendRequest(group=0).SerializeToString(), time.monotonic() + timeout_s

    def append_keys(first_key):
        request = header + (template * 1000) % tuple(range(first_key, first_key + 1000))
        while time.monotonic() < deadline:
            try:
                return append_bytes(request, timeout=10)
            except grpc.RpcError:
                time.sleep(0.02)
        raise TimeoutError(f"key {first_key} of key_count={key_count} is not appended after timeout_s={timeout_s}")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_keys, range(0, key_count, 1000)))


def fetch_metrics(address, scheme="http", opener=HTTP):
    """Returns the metrics at address by name, without the prefix twinlog_."""
    text = opener.open(f"{scheme}://{address}/metrics", timeout=10).read().decode()
    pairs = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("twinlog_"))
    return {name.removeprefix("twinlog_"): float(value) for name, value in pairs}


def create_cluster_directory():
    return Path(tempfile.mkdtemp(prefix=f"twinlog-{SCRIPT_NAME}-"))


def delete_cluster_directory(directory):
    if os.environ.get("KEEP_CLUSTER_DIRECTORY") != "1":
        shutil.rmtree(directory)


class LocalCluster:
    """A `twinlog local` cluster in a temporary directory. Even node IDs are in rack-a, odd node IDs in rack-b."""

    def __init__(self, node_count=2, group_count=1, settings=(), binary=TWINLOG):
        self.binary, self.group_count = binary, group_count
        self.up_arguments = ["--nodes", node_count, "--groups", group_count]
        for setting in settings:
            self.up_arguments += ["--set", setting]

    def __enter__(self):
        self.directory = create_cluster_directory()
        try:
            self.run_command("local", "up", "--detach", *self.up_arguments)
            self.endpoints = self.read_cluster_file()["endpoints"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        if (self.directory / "cluster.json").exists():
            marker_directory = Path(self.get_process(0)["marker_file"]).parent
            self.run_command("local", "down", check=False)
            if marker_directory.name.startswith("twinlog-local-"):
                shutil.rmtree(marker_directory, ignore_errors=True)
        delete_cluster_directory(self.directory)

    def migrate_cluster(self):
        """Stops every process, migrates each node, and starts them with $TWINLOG."""
        self.run_command("local", "down")
        self.binary, cluster_file = TWINLOG, self.read_cluster_file()
        for process in cluster_file["processes"]:
            process["command"][0] = str(TWINLOG)
            if process["name"].startswith("node"):
                subprocess.check_call([TWINLOG, "migrate", "--data-dir", process["data_dir"]])
        (self.directory / "cluster.json").write_text(json.dumps(cluster_file))
        self.run_command("local", "up", "--detach")
        self.run_command("cluster", "status", "--wait-paired", "30s")

    def read_cluster_file(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_process(self, node_id):
        return self.read_cluster_file()["processes"][node_id]

    def list_data_files(self, node_id):
        return list(Path(self.get_process(node_id)["data_dir"]).glob("*.data"))

    def run_command(self, *arguments, check=True):
        """Runs twinlog with arguments and --dir, and returns its standard output."""
        result = subprocess.run(
            [self.binary, *map(str, arguments), "--dir", self.directory],
            capture_output=True,
            text=True,
            env={**os.environ, "XDG_STATE_HOME": str(self.directory / "state")},
            timeout=180,
        )
        if check and result.returncode:
            raise RuntimeError(f"twinlog {arguments} exited with status {result.returncode}: {result.stderr}")
        return result.stdout

    def inject_fault(self, *arguments):
        return self.run_command("local", "fault", *arguments)

    def get_metrics(self, node_id):
        return fetch_metrics(self.get_process(node_id)["metrics_address"])

    def count_paired_groups(self):
        try:
            return sum(
                self.get_metrics(node_id).get('led_groups{state="paired"}', 0) for node_id in range(len(self.endpoints))
            )
        except OSError:
            return 0

    def wait_until_paired(self, timeout_s=120):
        if not wait_until(lambda: self.count_paired_groups() == self.group_count, timeout_s):
            raise TimeoutError(
                f"{self.count_paired_groups():.0f} of {self.group_count} groups are paired after timeout_s={timeout_s}"
            )

    def read_io_counters(self, node_id):
        lines = Path(f"/proc/{self.get_process(node_id)['pid']}/io").read_text().splitlines()
        return {name: int(value) for name, value in (line.split(": ") for line in lines)}

    def wait_until_merged(self, node_id, timeout_s=600):
        """Waits until node_id writes at most 1 MiB in 2 s."""
        written_bytes, deadline = -1 << 30, time.monotonic() + timeout_s
        while (current_bytes := self.read_io_counters(node_id)["wchar"]) - written_bytes > 1 << 20:
            assert time.monotonic() < deadline, f"node {node_id} still writes after timeout_s={timeout_s}"
            written_bytes = current_bytes
            time.sleep(2)

    def get_peak_rss_mib(self, node_id):
        return (
            int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.get_process(node_id)['pid']}/status").read_text())[1])
            >> 10
        )

    def list_warnings(self, node_id):
        lines = Path(self.get_process(node_id)["log_file"]).read_text().splitlines()
        return [line[:260] for line in lines if "WARN" in line or "ERROR" in line]


class InitError(Exception):
    """`twinlog cluster init` failed. The message is its standard error."""


def reserve_loopback_host():
    """Returns a loopback address that no other cluster uses. A bound socket reserves it until this process exits."""
    while True:
        host, reservation = f"127.77.{random.randrange(256)}.{random.randrange(1, 255)}", socket.socket()
        try:
            reservation.bind((host, 16999))
        except OSError as error:
            reservation.close()
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            reservation.detach()
            return host


class ProcessCluster:
    """Processes with default settings on one random loopback address, for the faults that `twinlog local` lacks.

    Each twinlog process loads preload.c. Even node IDs are in rack-a, odd node IDs in rack-b.
    """

    CLIENT_PORT, PEER_PORT, METRICS_PORT = 17000, 17100, 17200
    WITNESS_PORT, WITNESS_METRICS_PORT, ETCD_PORT, MINIO_PORT = 17500, 17510, 17600, 17700

    def __init__(self, node_count=4, node_flags=()):
        self.host = reserve_loopback_host()
        self.node_flags, self.processes = list(node_flags), {}
        self.endpoints = [f"{self.host}:{self.CLIENT_PORT + node_id}" for node_id in range(node_count)]
        self.witness_addresses = [f"{self.host}:{self.WITNESS_PORT + index}" for index in range(3)]
        self.store_flags = ["--witness-endpoints", ",".join(self.witness_addresses)]

    def __enter__(self):
        self.directory = create_cluster_directory()
        self.marker_directory = Path(tempfile.mkdtemp(prefix="twinlog-markers-", dir="/dev/shm"))
        self.library_path = self.directory / "preload.so"
        try:
            subprocess.check_call(
                ["cc", "-shared", "-fPIC", "-O1", "-o", self.library_path, Path(__file__).with_name("preload.c")]
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.stop_process(name)
        shutil.rmtree(self.marker_directory)
        delete_cluster_directory(self.directory)

    def start_process(self, name, command, environment=None):
        offset_path = self.directory / f"{name}.clock"
        if not offset_path.exists():
            offset_path.write_bytes(bytes(8))
        if environment is None:
            environment = {
                "LD_PRELOAD": str(self.library_path),
                "CLOCK_OFFSET_FILE": str(offset_path),
                "FLUSH_STALL_FILE": str(self.directory / f"{name}.stall"),
            }
        with open(self.directory / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [str(part) for part in command],
                stdout=log_file,
                stderr=log_file,
                env={"PATH": os.environ["PATH"], **environment},
            )

    def stop_process(self, name, delete_marker=False):
        """Sends SIGKILL. delete_marker also deletes the restart marker, as a reboot does."""
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()
        if delete_marker:
            shutil.rmtree(self.marker_directory / name, ignore_errors=True)

    def start_witness(self, index):
        name = f"witness-{index}"
        self.start_process(
            name,
            [
                TWINLOG,
                "witness",
                "--index",
                index,
                "--addresses",
                ",".join(self.witness_addresses),
                "--data-dir",
                self.directory / name,
                "--marker-dir",
                self.marker_directory / name,
                "--metrics-address",
                f"{self.host}:{self.WITNESS_METRICS_PORT + index}",
            ],
        )

    def get_metrics_address(self, node_id):
        return f"{self.host}:{self.METRICS_PORT + node_id}"

    def start_node(self, node_id, *flags):
        name = f"node-{node_id}"
        (self.marker_directory / name).mkdir(exist_ok=True)
        fault_path = self.directory / f"{name}.faults"
        if not fault_path.exists():
            fault_path.write_text('{"sequence": 0}')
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
                f"{self.host}:{self.PEER_PORT + node_id}",
                "--metrics-address",
                self.get_metrics_address(node_id),
                "--marker-file",
                self.marker_directory / name / "marker",
                "--fault-file",
                fault_path,
                *self.store_flags,
                *self.node_flags,
                *flags,
            ],
        )

    def get_peer_address(self, node_id):
        return f"{self.host}:{self.PEER_PORT + node_id}"

    def set_faults(self, node_id, faults):
        temporary_path = self.directory / f"node-{node_id}.faults.new"
        temporary_path.write_text(json.dumps({"sequence": time.time_ns() // 1000, **faults}))
        temporary_path.rename(self.directory / f"node-{node_id}.faults")
        if process := self.processes.get(f"node-{node_id}"):
            process.send_signal(signal.SIGUSR1)

    def start_cluster(self, group_count=8, init_flags=(), has_cas_service=True):
        for index in range(3 if has_cas_service else 0):
            self.start_witness(index)
        for node_id in range(len(self.endpoints)):
            self.start_node(node_id)
        result = self.run_command("cluster", "init", "--groups", group_count, *init_flags, *self.store_flags)
        if result.returncode:
            raise InitError(result.stderr)
        assert self.wait_until_paired(30), "the new cluster is not paired after 30 s"

    def migrate_nodes(self):
        """Stops every process, and migrates each node. Returns the IDs of those nodes."""
        node_ids = range(len(self.endpoints))
        # No node may notice that its peer has stopped, and commit alone.
        for process in self.processes.values():
            process.send_signal(signal.SIGSTOP)
        for name in list(self.processes):
            self.stop_process(name)
        for node_id in node_ids:
            subprocess.check_call([TWINLOG, "migrate", "--data-dir", self.directory / f"node-{node_id}"])
        return node_ids

    def run_command(self, *arguments, binary=TWINLOG, input_text=None):
        """Runs binary with arguments against this cluster, and returns the CompletedProcess."""
        environment = {"TWINLOG_ENDPOINTS": ",".join(self.endpoints), "XDG_STATE_HOME": str(self.directory / "state")}
        return subprocess.run(
            [binary, *map(str, arguments)],
            capture_output=True,
            text=True,
            env=environment,
            input=input_text,
            timeout=180,
        )

    def get_status(self):
        return json.loads(self.run_command("cluster", "status", "--json").stdout or "{}")

    def count_store_loss_reports(self):
        return sum(bool(node["store_loss_reason"]) for node in self.get_status()["nodes"])

    def probe_failover(self):
        """Kills node 0, and returns the number of groups that are unavailable 8 s later."""
        self.stop_process("node-0")
        time.sleep(8)
        return self.get_status()["groups"]["unavailable"]

    def wait_until_paired(self, timeout_s):
        """Returns whether all groups are paired within timeout_s."""
        return self.run_command("cluster", "status", "--wait-paired", f"{timeout_s}s").returncode == 0

    def get_metrics(self, node_id):
        return fetch_metrics(self.get_metrics_address(node_id))

    def get_witness_metrics(self, index):
        return fetch_metrics(f"{self.host}:{self.WITNESS_METRICS_PORT + index}")

    def find_witness_leader(self):
        return next(index for index in range(3) if self.get_witness_metrics(index)["cas_leader"] == 1)

    def set_flush_stall(self, name, is_stalled):
        path = self.directory / f"{name}.stall"
        path.touch() if is_stalled else path.unlink(missing_ok=True)

    def set_clock_offset(self, name, offset_s):
        with open(self.directory / f"{name}.clock", "r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_s))

    def print_log_lines(self, pattern):
        """Prints the lines of the nodes' logs that match pattern."""
        for path in sorted(self.directory.glob("node-*.log")):
            for line in path.read_text(errors="replace").splitlines():
                if re.search(pattern, line):
                    print(f"{path.stem}: {line}")

    def start_etcd(self, *flags):
        client_url, peer_url = f"http://{self.host}:{self.ETCD_PORT}", f"http://{self.host}:{self.ETCD_PORT + 1}"
        self.start_process(
            "etcd",
            [
                "etcd",
                "--data-dir",
                self.directory / "etcd",
                "--listen-client-urls",
                client_url,
                "--advertise-client-urls",
                client_url,
                "--listen-peer-urls",
                peer_url,
                "--initial-advertise-peer-urls",
                peer_url,
                "--initial-cluster",
                f"default={peer_url}",
                *flags,
            ],
            {"GOMAXPROCS": "2"},
        )
        self.store_flags = ["--witness-backend", "etcd", "--witness-endpoints", f"{self.host}:{self.ETCD_PORT}"]

    def start_minio(self, client_port=MINIO_PORT):
        """Starts MinIO on MINIO_PORT. The nodes connect to client_port, which can belong to a proxy."""
        (self.directory / "minio" / "witness").mkdir(parents=True, exist_ok=True)
        if not (self.directory / "password").exists():  # A starting node would find it empty.
            (self.directory / "password").write_text("test-password")
        address = f"{self.host}:{self.MINIO_PORT}"
        self.start_process(
            "minio",
            ["minio", "server", "--quiet", "--address", address, self.directory / "minio"],
            {
                "MINIO_ROOT_USER": "test-user",
                "MINIO_ROOT_PASSWORD": "test-password",
                "MINIO_BROWSER": "off",
                "MINIO_UPDATE": "off",
                "GOMAXPROCS": "2",
                "HOME": str(self.directory / "home"),
            },
        )
        self.store_flags = [
            "--witness-backend",
            "s3",
            "--witness-endpoints",
            f"http://{self.host}:{client_port}",
            "--witness-bucket",
            "witness",
            "--witness-username",
            "test-user",
            "--witness-password-file",
            str(self.directory / "password"),
        ]

        def is_ready():
            try:
                return HTTP.open(f"http://{address}/minio/health/cluster", timeout=1).status == 200
            except OSError:
                return False

        assert wait_until(is_ready, 30), "MinIO is not ready after 30 s"
