"""Many connections, resource counters and latency probes for the scripts on speed and scale."""

import json
import os
import selectors
import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

from support import create_stub, log_pb2

MAX_WINDOW_BYTES = 2**31 - 1
# The schedule is fixed in advance, so a stall counts for every payment that it delays.
PROBE_SOURCE = """
import json, os, sys, threading, time
import grpc

address, template, rate = sys.argv[1], bytes.fromhex(sys.argv[2]), int(sys.argv[3])
append = grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]).unary_unary("/twinlog.v1.Log/Append")
append(template.replace(b"K" * 16, os.urandom(16)), timeout=10)
has_ended, results, futures = threading.Event(), [], []
threading.Thread(target=lambda: (sys.stdin.readline(), has_ended.set()), daemon=True).start()
print(flush=True)
start_time = time.monotonic()
while not has_ended.is_set():
    due_time = start_time + len(futures) / rate
    time.sleep(max(0, due_time - time.monotonic()))
    futures.append(append.future(template.replace(b"K" * 16, os.urandom(16)), timeout=5))
    futures[-1].add_done_callback(
        lambda future, due_time=due_time: results.append(((time.monotonic() - due_time) * 1000, future.code().name))
    )
while len(results) < len(futures):
    time.sleep(0.01)
print(json.dumps(results))
"""


class PaymentProbe:
    """Sends rate payments per second to group at address, from another process."""

    def __init__(self, address, group, rate=200):
        records = [log_pb2.NewRecord(key=b"probe", add=log_pb2.BalanceChange(delta=1))]
        request = log_pb2.AppendRequest(group=group, idempotency_key=b"K" * 16, records=records)
        self.command = [sys.executable, "-c", PROBE_SOURCE, address, request.SerializeToString().hex(), str(rate)]

    def __enter__(self):
        self.process = subprocess.Popen(self.command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.process.stdout.readline(), "the first payment of the probe has failed"
        return self

    def __exit__(self, *_):
        results = json.loads(self.process.communicate("\n", timeout=30)[0])
        latencies_ms = sorted(latency_ms for latency_ms, _ in results)
        self.call_count, self.error_names = len(results), [name for _, name in results if name != "OK"]
        self.p50_ms, self.p99_ms, self.max_ms = (
            latencies_ms[int(share * (len(results) - 1))] for share in (0.5, 0.99, 1)
        )

    def __str__(self):
        return (
            f"p50 {self.p50_ms:.1f} ms, p99 {self.p99_ms:.1f} ms, maximum {self.max_ms:.0f} ms, "
            f"{len(self.error_names)} of {self.call_count} failed {sorted(set(self.error_names)) or ''}"
        ).strip()


def list_primary_node_ids(cluster):
    metadata = create_stub(cluster.endpoints[0]).GetMetadata(log_pb2.GetMetadataRequest(), timeout=10)
    return [placement.primary_node_id for placement in metadata.groups]


def list_led_groups(cluster, node_id):
    return [group for group, primary_id in enumerate(list_primary_node_ids(cluster)) if primary_id == node_id]


def read_cpu_seconds(cluster, node_id):
    fields = Path(f"/proc/{cluster.get_process(node_id)['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def encode_frame(kind, flags, stream_id, payload):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream_id) + payload


class DiscardingClients:
    """HTTP/2 connections that start calls and discard all replies. They take far less CPU than a gRPC library."""

    def __init__(self, address, connection_count):
        host, port = address.rsplit(":", 1)
        self.selector, self.next_stream_id, self.received_bytes, self.is_open = selectors.DefaultSelector(), 1, 0, True
        self.sockets = [socket.create_connection((host, int(port))) for _ in range(connection_count)]
        preface = (
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_frame(4, 0, 0, struct.pack(">HI", 4, MAX_WINDOW_BYTES))
            + encode_frame(8, 0, 0, struct.pack(">I", MAX_WINDOW_BYTES - 65535))
        )
        for connection in self.sockets:
            connection.sendall(preface)
        for connection in self.sockets:
            assert connection.recv(4096), "the node has closed a connection before its SETTINGS frame"
            connection.sendall(encode_frame(4, 1, 0, b""))
            self.selector.register(connection, selectors.EVENT_READ)
        self.thread = threading.Thread(target=self.discard_replies, daemon=True)
        self.thread.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.is_open = False
        self.thread.join()
        for connection in self.sockets:
            connection.close()

    def discard_replies(self):
        buffer = bytearray(1 << 20)
        while self.is_open:
            for key, _ in self.selector.select(0.1):
                byte_count = key.fileobj.recv_into(buffer)
                self.received_bytes += byte_count
                if not byte_count:
                    self.selector.unregister(key.fileobj)

    def start_calls(self, method, request):
        """Starts one call of method on each connection."""
        fields = {":method": "POST", ":scheme": "http", ":path": f"/twinlog.v1.Log/{method}", ":authority": "node"}
        fields |= {"content-type": "application/grpc", "te": "trailers"}
        headers = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in fields.items())
        message = struct.pack(">BI", 0, request.ByteSize()) + request.SerializeToString()
        frames = encode_frame(1, 4, self.next_stream_id, headers.encode())
        frames += encode_frame(0, 1, self.next_stream_id, message)
        self.next_stream_id += 2
        for connection in self.sockets:
            connection.sendall(frames)
