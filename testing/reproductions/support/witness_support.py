"""Helpers for the scripts that test the witness stores: etcd, the protocol of the CAS service, and proxies."""

import http.client
import http.server
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

from support import TWINLOG, ProcessCluster, create_stub, describe_error, grpc, log_pb2, report_result, wait_until

IS_CONTROL = "--control" in sys.argv
PROXY_PORT = ProcessCluster.MINIO_PORT + 1
WITNESS_LISTEN_PORT = ProcessCluster.WITNESS_PORT + 20


def import_witness_messages():
    from grpc_tools import protoc

    with tempfile.TemporaryDirectory(prefix="twinlog-stubs-") as output_directory:
        arguments = ["protoc", "-Iproto/twinlog/v1", f"--python_out={output_directory}", "witness.proto"]
        assert protoc.main(arguments) == 0, f"{arguments} failed"
        sys.path.insert(0, output_directory)
        import witness_pb2

        sys.path.remove(output_directory)
    return witness_pb2


witness_pb2 = import_witness_messages()


def put_value(cluster, node_id, value, key=b"key", group=0, timeout_s=2):
    """Appends one record at node_id without forwarding. Returns the AppendReply, or the text of the error."""
    request = log_pb2.AppendRequest(group=group, no_forward=True, records=[log_pb2.NewRecord(key=key, value=value)])
    try:
        return create_stub(cluster.endpoints[node_id]).Append(request, timeout=timeout_s)
    except grpc.RpcError as error:
        return describe_error(error)


def wait_for_acknowledgement(cluster, node_id, timeout_s, value=b"value", group=0):
    """Repeats put_value for timeout_s. Returns the AppendReply, or the text of the last error."""
    deadline = time.monotonic() + timeout_s
    while isinstance(result := put_value(cluster, node_id, value, group=group), str) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def get_value(cluster, node_id, timeout_s, key=b"key", group=0):
    """Repeats a Get at node_id without forwarding for timeout_s. Returns the bytes, or the text of the last error."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            request = log_pb2.GetRequest(group=group, no_forward=True, keys=[key])
            return create_stub(cluster.endpoints[node_id]).Get(request, timeout=2).results[0].record.value
        except grpc.RpcError as error:
            if time.monotonic() > deadline:
                return describe_error(error)
            time.sleep(0.2)


def set_rack_cut(cluster, is_cut):
    """Cuts or restores the link between nodes 0 and 1."""
    for node_id in (0, 1):
        rule = {
            "remotes": [f"{cluster.host}:{cluster.PEER_PORT + 1 - node_id}", cluster.endpoints[1 - node_id]],
            "outbound": {"cut": True},
            "inbound": {"cut": True},
        }
        cluster.set_faults(node_id, {"links": [rule] if is_cut else []})


def find_last_log_line(cluster, name, text):
    lines = (cluster.directory / f"{name}.log").read_text(errors="replace").splitlines()
    return next((line for line in reversed(lines) if text in line), "")


def run_etcdctl(endpoint, *arguments, check=True):
    result = subprocess.run(
        ["etcdctl", "--endpoints", endpoint, *map(str, arguments)],
        capture_output=True,
        text=True,
        env={"PATH": os.environ["PATH"], "ETCDCTL_API": "3"},
        timeout=30,
    )
    assert not (check and result.returncode), (
        f"etcdctl {arguments} exited with status {result.returncode}: {result.stderr}"
    )
    return result


def wait_for_etcd(endpoint, *flags):
    is_ready = wait_until(lambda: run_etcdctl(endpoint, *flags, "endpoint", "health", check=False).returncode == 0, 30)
    assert is_ready, f"etcd at {endpoint} is not healthy after 30 s"


def create_etcd_users(endpoint, *flags):
    """Creates root, and the user twinlog with readwrite on the prefix twinlog/."""
    for command in (
        "user add root:root-password",
        "user grant-role root root",
        "role add twinlog",
        "role grant-permission twinlog --prefix=true readwrite twinlog/",
        "user add twinlog:test-password",
        "user grant-role twinlog twinlog",
    ):
        run_etcdctl(endpoint, *flags, *command.split())


def create_password_flags(cluster):
    (cluster.directory / "password").write_text("test-password")
    return ["--witness-username", "twinlog", "--witness-password-file", str(cluster.directory / "password")]


def get_etcd_endpoint(cluster, index):
    return f"{cluster.host}:{cluster.ETCD_PORT + 2 * index}"


def get_etcd_peer_url(cluster, index):
    return f"http://{cluster.host}:{cluster.ETCD_PORT + 2 * index + 1}"


def start_etcd_member(cluster, index, *flags):
    """Starts the member index of a three-member etcd."""
    client_url, peer_url = f"http://{get_etcd_endpoint(cluster, index)}", get_etcd_peer_url(cluster, index)
    members = ",".join(f"etcd-{member}={get_etcd_peer_url(cluster, member)}" for member in range(3))
    cluster.start_process(
        f"etcd-{index}",
        [
            "etcd",
            "--name",
            f"etcd-{index}",
            "--data-dir",
            cluster.directory / f"etcd-{index}",
            "--listen-client-urls",
            client_url,
            "--advertise-client-urls",
            client_url,
            "--listen-peer-urls",
            peer_url,
            "--initial-advertise-peer-urls",
            peer_url,
            "--initial-cluster",
            members,
            *flags,
        ],
        {"GOMAXPROCS": "2"},
    )


class CasConnection:
    """A connection to one process of the CAS service, with one call at a time (proto/twinlog/v1/witness.proto)."""

    def __init__(self, address, timeout_s=5):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def send_request(self, **kind):
        message = witness_pb2.WitnessRequest(protocol_version=1, **kind).SerializeToString()
        self.socket.sendall(struct.pack(">I", len(message)) + message)
        if len(header := self.reader.read(4)) < 4:
            raise ConnectionError("the process has closed the connection")
        return witness_pb2.WitnessReply.FromString(self.reader.read(struct.unpack(">I", header)[0]))

    def execute_operations(self, *operations):
        return self.send_request(execute=witness_pb2.WitnessOperations(operations=operations))

    def read_value(self, key):
        reply = self.execute_operations({"key": key})
        assert reply.HasField("outcomes"), f"the read of key={key} failed: {reply}"
        return reply.outcomes.outcomes[0].value


class TcpProxy:
    """Forwards connections to target_address. While is_blocked is true, no byte passes.

    All connections share bytes_per_s toward the target, in turns of one segment.
    """

    SEGMENT_BYTES = 8192

    def __init__(self, listen_address, target_address):
        self.target_address, self.is_blocked, self.bytes_per_s = target_address, False, None
        self.forwarded_bytes, self.link_free_time, self.lock = 0, 0, threading.Lock()
        self.listener = socket.create_server(listen_address, backlog=512)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client):
        try:
            self.wait_until_unblocked()
            with client, socket.create_connection(self.target_address) as server:
                for connection in (client, server):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                thread = threading.Thread(target=self.copy_bytes, args=(server, client, False), daemon=True)
                thread.start()
                self.copy_bytes(client, server, True)
                thread.join()
        except OSError:
            pass

    def wait_until_unblocked(self):
        while self.is_blocked:
            time.sleep(0.05)

    def copy_bytes(self, source, destination, is_toward_target):
        try:
            while data := source.recv(self.SEGMENT_BYTES if self.bytes_per_s else 1 << 20):
                self.wait_until_unblocked()
                if is_toward_target:
                    self.wait_for_capacity(len(data))
                destination.sendall(data)
        except OSError:
            pass
        try:
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def wait_for_capacity(self, byte_count):
        with self.lock:
            self.forwarded_bytes += byte_count
            if not (bytes_per_s := self.bytes_per_s):
                return
            end_time = self.link_free_time = (
                max(self.link_free_time, time.monotonic() - 0.01) + byte_count / bytes_per_s
            )
        time.sleep(max(0, end_time - time.monotonic()))


class HttpProxyHandler(http.server.BaseHTTPRequestHandler):
    """Forwards each request to MinIO. A subclass overrides create_response to inject a fault."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        """Returns MinIO's status, headers and body."""
        connection = http.client.HTTPConnection(self.server.server_address[0], ProcessCluster.MINIO_PORT, timeout=30)
        try:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            return response.status, dict(response.getheaders()), response.read()
        finally:
            connection.close()

    def create_response(self):
        return self.forward_request()

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, headers, body = self.create_response()
        self.send_response_only(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = handle_request

    def log_message(self, *_):
        pass


class HttpProxyServer(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def server_bind(self):
        """Omits the reverse DNS lookup of the base class."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(self.server_address)

    def handle_error(self, *_):
        pass


def start_minio_behind_proxy(cluster, handler_class):
    cluster.start_minio(client_port=PROXY_PORT)
    threading.Thread(
        target=HttpProxyServer((cluster.host, PROXY_PORT), handler_class).serve_forever, daemon=True
    ).start()


def start_nginx(cluster, redirect_status):
    """Starts nginx on PROXY_PORT in front of MinIO. While MinIO is down, it redirects to a static maintenance page."""
    directory = cluster.directory / "nginx"
    directory.mkdir()
    (directory / "maintenance.html").write_text(
        "<html><body>The service is unavailable. Try again later.</body></html>\n"
    )
    temporary_paths = " ".join(
        f"{name}_temp_path {directory};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(f"""
        user {directory.owner()} {directory.group()};
        daemon off; master_process off; pid {directory}/nginx.pid; error_log stderr; events {{}}
        http {{
            access_log {directory}/access.log; {temporary_paths}
            server {{
                listen {cluster.host}:{PROXY_PORT};
                location / {{
                    proxy_pass http://{cluster.host}:{cluster.MINIO_PORT};
                    proxy_set_header Host $http_host;
                    error_page 502 504 ={redirect_status} http://{cluster.host}:{PROXY_PORT}/maintenance.html;
                }}
                location = /maintenance.html {{ root {directory}; }}
            }}
        }}""")
    cluster.start_process("nginx", ["nginx", "-e", "stderr", "-p", directory, "-c", directory / "nginx.conf"], {})


def start_witness_with_flags(cluster, index, *flags, environment=None):
    name = f"witness-{index}"
    cluster.start_process(
        name,
        [
            TWINLOG,
            "witness",
            "--index",
            index,
            "--addresses",
            ",".join(cluster.witness_addresses),
            "--data-dir",
            cluster.directory / name,
            "--marker-dir",
            cluster.marker_directory / name,
            "--metrics-address",
            f"{cluster.host}:{cluster.WITNESS_METRICS_PORT + index}",
            *flags,
        ],
        environment,
    )


def start_proxied_witness(cluster, index):
    """Starts the CAS process index on a port that only its proxy uses."""
    start_witness_with_flags(cluster, index, "--listen-address", f"{cluster.host}:{WITNESS_LISTEN_PORT + index}")


def start_cas_behind_proxies(cluster):
    """Starts the CAS service with a TcpProxy at each entry of `addresses`, and returns the proxies."""
    proxies = [
        TcpProxy((cluster.host, cluster.WITNESS_PORT + index), (cluster.host, WITNESS_LISTEN_PORT + index))
        for index in range(3)
    ]
    for index in range(3):
        start_proxied_witness(cluster, index)
    return proxies


def start_witness_copy(cluster, proxy, index):
    """Starts `copy-INDEX` on a copy of the directory and the marker of the paused CAS process index, behind its proxy."""
    name, port = f"copy-{index}", WITNESS_LISTEN_PORT + 5 + index
    for directory in (cluster.directory, cluster.marker_directory):
        shutil.copytree(directory / f"witness-{index}", directory / name)
    flags = ["--index", index, "--addresses", ",".join(cluster.witness_addresses)]
    flags += ["--data-dir", cluster.directory / name, "--marker-dir", cluster.marker_directory / name]
    cluster.start_process(name, [TWINLOG, "witness", *flags, "--listen-address", f"{cluster.host}:{port}"])
    proxy.target_address = (cluster.host, port)


def is_witness_ready(cluster, index):
    try:
        return cluster.get_witness_metrics(index)["cas_ready"] == 1
    except OSError:
        return False


def execute_on_test_key(cluster, timeout_s, index=0, **operation):
    """Returns the outcome of operation on one key through the process index, or None after timeout_s."""
    if not wait_until(lambda: is_witness_ready(cluster, index), timeout_s):
        return None
    connection, operation = CasConnection(cluster.witness_addresses[index], 30), {"key": "test/register", **operation}
    outcomes = wait_until(lambda: connection.execute_operations(operation).outcomes.outcomes, timeout_s)
    return outcomes[0] if outcomes else None


def report_test_key(outcome):
    report_result(
        "the value b'fenced', or a refusal",
        f"the value {outcome.value}" if outcome else "a refusal",
        not outcome or outcome.value == b"fenced",
    )
