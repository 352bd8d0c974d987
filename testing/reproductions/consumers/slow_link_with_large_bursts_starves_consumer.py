# Covered by: gap_in_which_a_call_is_sent_counts_only_after_a_fragment_of_a_reply
"""A consumer discards most of its replies behind a slow link that serves its connections in turns of 64 KiB.

Steps, on 8 nodes with 16 groups of 400 kB each, and default settings:
1. Limit the link between the client and all nodes to 1 Mbit/s, which carries all records in 52 s. Its proxy passes up to
   64 KiB at a time, and with --control 8 KiB. Calls between nodes have no limit.
2. Consume all groups from offset 0 for 80 s.

Expected: at least half of the records arrive. Duration: about 95 s.
"""

import contextlib
import socket
import threading

from clients_support import ProxiedCluster, ThrottledLink
from support import IS_CONTROL, report_result, wait_until
from twinlog_client import Client, NewRecord

GROUPS, NODE_COUNT, MEMBER_SOURCE_HOST = range(16), 8, "127.0.0.2"
TOTAL_BYTES = len(GROUPS) * 400_000


class ClientLink(ThrottledLink):
    """Limits only the connections that no node has opened."""

    CHUNK_BYTES = 8192 if IS_CONTROL else 65536

    def copy_bytes(self, source, destination, direction):
        with contextlib.suppress(OSError):
            if (source if direction == "up" else destination).getpeername()[0] != MEMBER_SOURCE_HOST:
                return super().copy_bytes(source, destination, direction)
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 16):
                destination.sendall(chunk)
        for connection in source, destination:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def count_bytes(pages):
    for page in pages:
        page_sizes.append(sum(len(record.value) for record in page.records))


cluster, page_sizes = ProxiedCluster(), []
cluster.endpoints = [f"{cluster.host}:{cluster.CLIENT_PORT + node_id}" for node_id in range(NODE_COUNT)]
cluster.link = ClientLink()
with cluster:
    cluster.start_cluster(len(GROUPS))
    client = Client.connect(cluster.endpoints, timeout=30)
    for group in GROUPS:
        for _ in range(100):
            client.append([NewRecord.put("", "x" * 1000)] * 4, group=group)
    cluster.link.byte_counts["down"], cluster.link.bytes_per_s = 0, 125_000
    pages = client.consume(positions=[(group, 0, 1) for group in GROUPS])
    threading.Thread(target=count_bytes, args=[pages], daemon=True).start()
    wait_until(lambda: sum(page_sizes) == TOTAL_BYTES, 80)
    delivered_bytes, link_bytes = sum(page_sizes), cluster.link.byte_counts["down"]
report_result(
    f"at least {TOTAL_BYTES // 2} of {TOTAL_BYTES} bytes of records",
    f"{delivered_bytes} bytes of records, while the link carried {link_bytes}",
    delivered_bytes >= TOTAL_BYTES // 2,
)
