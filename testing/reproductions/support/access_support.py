"""A local cluster with TLS, named certificates and access lists, in which forwarded calls pass through relays."""

import subprocess
from pathlib import Path

from support import CHANNEL_OPTIONS, TWINLOG, LocalCluster, decode_error, grpc, log_pb2, log_pb2_grpc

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
