"""TCP connections that send nothing stay open, and use up the connection limit of their address.

Steps:
1. Start 2 nodes without TLS. Open 256 connections to the client port of node 0, and send nothing.
2. Wait up to 150 s for the node to close them. docs/reference/security.md gives 60 s.
3. Run `twinlog append` from the same address against node 0.

With --control, the script opens no connection.
Expected: no connection is open, and the append succeeds.
Duration: about 155 s.
"""

import socket
import subprocess

from support import IS_CONTROL, TWINLOG, LocalCluster, report_result, wait_until

CONNECTION_COUNT, TIMEOUT_S = 0 if IS_CONTROL else 256, 150


def is_open(connection):
    try:
        while connection.recv(4096, socket.MSG_DONTWAIT):
            pass
    except BlockingIOError:
        return True
    except ConnectionError:
        pass
    return False


with LocalCluster() as cluster:
    host, port = cluster.endpoints[0].split(":")
    connections = [socket.create_connection((host, int(port))) for _ in range(CONNECTION_COUNT)]
    wait_until(lambda: not any(map(is_open, connections)), TIMEOUT_S, interval_s=2)
    open_count = sum(map(is_open, connections))
    exit_status = subprocess.call(
        [TWINLOG, "append", "--endpoints", cluster.endpoints[0], "--group", "0", "value"], timeout=60
    )

report_result(
    f"0 of {CONNECTION_COUNT} connections open after {TIMEOUT_S} s; append exits with status 0",
    f"{open_count} of {CONNECTION_COUNT} connections open; append exits with status {exit_status}",
    open_count == 0 and exit_status == 0,
)
