"""Local clusters with TLS, named certificates and access lists, and loads for the checks of the limits on clients."""

import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from support import (
    CHANNEL_OPTIONS,
    TWINLOG,
    LocalCluster,
    admin_pb2_grpc,
    create_payment,
    decode_error,
    grpc,
    log_pb2,
    log_pb2_grpc,
)

NODE_COUNT = 8


class AccessCluster(LocalCluster):
    """The relays of node 0 are node 2 and then node 6 for a group with an odd primary."""

    def __init__(self, group_count=16, settings=(), binary=TWINLOG):
        super().__init__(NODE_COUNT, group_count, ["limits.max_mesh_nodes=4", *settings], binary)
        self.up_arguments.append("--tls")

    def run_tls_command(self, *arguments):
        subprocess.run(
            [self.binary, "tls", *arguments, "--dir", self.directory / "tls"], check=True, capture_output=True
        )

    def create_tls_channel(self, name, node_id):
        files = [(self.directory / "tls" / f"{stem}.pem").read_bytes() for stem in ("ca", f"{name}-key", name)]
        options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", "node.twinlog.internal")]
        return grpc.secure_channel(self.endpoints[node_id], grpc.ssl_channel_credentials(*files), options)

    def create_stubs(self, name, role="client", operations=None, prefix=""):
        """Issues a certificate, grants it operations on prefix, and returns its stub for each node."""
        self.run_tls_command("issue", "--name", name, "--role", role)
        if operations:
            self.run_command("cluster", "access", "grant", name, operations, "--prefix", prefix)
        return [log_pb2_grpc.LogStub(self.create_tls_channel(name, node_id)) for node_id in range(NODE_COUNT)]

    def wait_until_paired(self, timeout_s=120):
        self.run_command("cluster", "status", "--wait-paired", f"{timeout_s}s")

    def read_node_log(self, node_id):
        return Path(self.get_process(node_id)["log_file"]).read_text()


def call_method(method, request, timeout_s=10):
    """Returns the reply or the Error message."""
    try:
        return method(request, timeout=timeout_s)
    except grpc.RpcError as error:
        return decode_error(error)


def is_error(result):
    return isinstance(result, log_pb2.Error)


def is_denied(result):
    return is_error(result) and result.code == log_pb2.ERROR_CODE_PERMISSION_DENIED


class GuardedCluster(AccessCluster):
    """Has the default settings, apart from `settings`."""

    def __init__(self, node_count=2, group_count=1, settings=()):
        LocalCluster.__init__(self, node_count, group_count, settings)
        self.up_arguments.append("--tls")

    def issue_certificate(self, name, role="client", grants=()):
        """grants are pairs of comma-separated operations and a prefix."""
        self.run_tls_command("issue", "--name", name, "--role", role)
        for operations, prefix in grants:
            self.run_command("cluster", "access", "grant", name, operations, "--prefix", prefix)

    def create_log_stub(self, name, node_id):
        return log_pb2_grpc.LogStub(self.create_tls_channel(name, node_id))

    def create_admin_stub(self, name, node_id):
        return admin_pb2_grpc.AdminStub(self.create_tls_channel(name, node_id))

    def try_command(self, *arguments):
        """Runs twinlog with arguments and --dir, and returns the CompletedProcess."""
        command = [self.binary, *map(str, arguments), "--dir", self.directory]
        return subprocess.run(command, capture_output=True, text=True, timeout=180)


class PaymentLoad:
    """Four threads that each send one payment at a time to group, without retries, while the context is open."""

    def __init__(self, stub, group):
        self.stub, self.group, self.stop_event, self.results = stub, group, threading.Event(), []
        self.threads = [threading.Thread(target=self.send_payments) for _ in range(4)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def send_payments(self):
        while not self.stop_event.wait(0.005):
            start_time = time.monotonic()
            result = call_method(self.stub.Append, create_payment(self.group, key=b"payments/1"))
            self.results.append((get_result_name(result), time.monotonic() - start_time))

    def count_results(self):
        return Counter(name for name, _ in self.results)

    def get_max_latency_s(self):
        return max(latency_s for _, latency_s in self.results)


def get_leader_id(stub, group):
    return stub.GetLeader(log_pb2.GetLeaderRequest(group=group), timeout=20).header.leader_node_id


def get_result_name(result):
    """Returns OK for a reply, and the code of an Error."""
    return log_pb2.ErrorCode.Name(result.code).removeprefix("ERROR_CODE_") if is_error(result) else "OK"


def count_batch_results(stub, requests):
    """Sends the BatchRequests on one stream, reads every reply, and counts them by result."""
    replies = (reply for batch in stub.Batch(requests, timeout=90) for reply in batch.replies)
    return Counter(get_result_name(reply.error) if reply.HasField("error") else "OK" for reply in replies)
