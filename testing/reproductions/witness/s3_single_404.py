"""One 404 from a proxy makes the nodes treat an intact S3 store as lost, which disables failover.

Steps:
1. Start 4 nodes with 8 groups on MinIO, behind an HTTP proxy.
2. The proxy answers exactly one GET of a node record with its own HTML 404 page.
3. After 20 s, count the nodes that report a lost store. Kill node 0, and count the unavailable groups 8 s later.

With --control, the proxy forwards every request.
Expected: no node reports a lost store, and no group is unavailable.
Duration: about 40 s.
"""

import http.client
import http.server
import threading
import time

from support import IS_CONTROL, ProcessCluster, report_result, wait_until

PROXY_PORT = ProcessCluster.MINIO_PORT + 1
is_fault_pending = threading.Event()


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "GET" and "/records/" in self.path and is_fault_pending.is_set():
            is_fault_pending.clear()
            return self.send_error(404)
        connection = http.client.HTTPConnection(cluster.host, cluster.MINIO_PORT)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.read())
        connection.close()

    do_GET = do_PUT = do_HEAD = do_DELETE = forward_request

    def log_message(self, *_):
        pass


class ProxyServer(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        pass


with ProcessCluster() as cluster:
    cluster.start_minio(client_port=PROXY_PORT)
    threading.Thread(target=ProxyServer((cluster.host, PROXY_PORT), ProxyHandler).serve_forever, daemon=True).start()
    cluster.start_cluster(has_cas_service=False)
    if not IS_CONTROL:
        is_fault_pending.set()
    assert wait_until(lambda: not is_fault_pending.is_set(), 20), "no node has read its record within 20 s"
    time.sleep(20)
    cluster.print_log_lines("gone back in time")
    report_count = cluster.count_store_loss_reports()
    unavailable_count = cluster.probe_failover()

report_result(
    "0 nodes report a lost store; 0 groups unavailable after node 0 is killed",
    f"{report_count} nodes report a lost store; {unavailable_count} groups unavailable after node 0 is killed",
    report_count == 0 and unavailable_count == 0,
)
