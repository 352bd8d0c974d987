# Covered by: error_that_quotes_the_request_reveals_no_session_token
"""A node copies the session token from an error of Amazon S3 into its log, and into the status that any client reads.

1. Start a node with an S3 witness, TLS, and temporary credentials in AWS_ variables.
2. A loopback mock answers as Amazon S3 does to a wrong signature: its error quotes the canonical request, which has the
   header x-amz-security-token.
3. A `read-only` certificate calls GetNodeStatus.

Expected: neither the log nor the status has the token. --control answers with the error's code only, as MinIO does.
"""

import http.server
import subprocess
import sys
import threading

from support import CHANNEL_OPTIONS, TWINLOG, ProcessCluster, admin_pb2, admin_pb2_grpc, grpc, report_result, wait_until
from witness_support import HttpProxyServer

SESSION_TOKEN = "test-session-token"


class SignatureErrorHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        signed_headers = "".join(
            f"{name}:{value}\n" for name, value in self.headers.items() if name.startswith("x-amz")
        )
        details = f"<CanonicalRequest>{self.command}\n{self.path}\n\n{signed_headers}</CanonicalRequest>"
        body = f"<Error><Code>SignatureDoesNotMatch</Code>{'' if '--control' in sys.argv else details}</Error>".encode()
        self.send_response(403)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_DELETE = do_GET

    def log_message(self, *_):
        pass


def read_store_error(stub):
    try:
        return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=5).store_error
    except grpc.RpcError:
        return ""


with ProcessCluster(1) as cluster:
    server = HttpProxyServer((cluster.host, cluster.MINIO_PORT), SignatureErrorHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    pki = cluster.directory / "pki"
    for arguments in ("init", "issue --name node-0 --role node", "issue --name dashboard --role read-only"):
        subprocess.run([TWINLOG, "tls", *arguments.split(), "--dir", pki], check=True, capture_output=True)
    flags = {
        "node-id": 0,
        "rack": "rack-a",
        "data-dir": cluster.directory / "node-0",
        "marker-file": cluster.marker_directory / "marker",
        "client-address": cluster.endpoints[0],
        "peer-address": cluster.get_peer_address(0),
        "metrics-address": cluster.get_metrics_address(0),
        "witness-backend": "s3",
        "witness-endpoints": f"http://{cluster.host}:{cluster.MINIO_PORT}",
        "witness-bucket": "witness",
        "tls-ca": pki / "ca.pem",
        "tls-cert": pki / "node-0.pem",
        "tls-key": pki / "node-0-key.pem",
    }
    environment = {
        "AWS_ACCESS_KEY_ID": "test-user",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_SESSION_TOKEN": SESSION_TOKEN,
    }
    cluster.start_process(
        "node-0", [TWINLOG, "node", *(f"--{name}={value}" for name, value in flags.items())], environment
    )
    credentials = [(pki / f"{stem}.pem").read_bytes() for stem in ("ca", "dashboard-key", "dashboard")]
    options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", "node.twinlog.internal")]
    channel = grpc.secure_channel(cluster.endpoints[0], grpc.ssl_channel_credentials(*credentials), options)
    store_error = wait_until(lambda: read_store_error(admin_pb2_grpc.AdminStub(channel)), 30)
    log_text = (cluster.directory / "node-0.log").read_text()
    assert "SignatureDoesNotMatch" in store_error, f"store_error={store_error!r}, log: {log_text[-1000:]}"

report_result(
    "no token in the log or the status",
    f"the log has it {log_text.count(SESSION_TOKEN)} times, and the status {store_error.count(SESSION_TOKEN)} times",
    SESSION_TOKEN not in log_text + store_error,
)
