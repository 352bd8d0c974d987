"""Delays the peer links of one node by 30 ms for 70 s, and evaluates TwinlogSlowNode: max(twinlog_slow_nodes) > 0 for 30 s.

--control limits the controller to one move per round of 15 s, so that the node keeps some replicas.
"""

import random
import re
import threading
import time
from pathlib import Path

from support import create_payment, create_stub, grpc, report_result
from operator_support import IS_CONTROL, OperatorCluster

GROUP_COUNT, NODE_COUNT, SLOW_NODE_ID, FAULT_DURATION_S = 48 if IS_CONTROL else 18, 6, 4, 70
DELAY = {"outbound": {"delay_ms": 15}, "inbound": {"delay_ms": 15}}
rule = Path("deploy/alerts.yml").read_text().split("alert: TwinlogSlowNode")[1].split("- alert:")[0]
pending_s = int(match[1]) * (60 if match[2] == "m" else 1) if (match := re.search(r"\sfor: (\d+)([sm])", rule)) else 0


def send_payments(stub, deadline):
    while time.monotonic() < deadline:
        try:
            stub.Append(create_payment(random.randrange(GROUP_COUNT)), timeout=1)
        except grpc.RpcError:
            pass
        time.sleep(0.005)


flags = ["--set", "controller.max_moves=1", "--set", "controller.poll_interval=15s"] if IS_CONTROL else []
flags += ["--set", "controller.slow_node_timeout=0s"]
with OperatorCluster(node_count=NODE_COUNT, node_flags=flags) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    for node_id in range(NODE_COUNT):
        peer_ids = [peer_id for peer_id in range(NODE_COUNT) if (node_id == SLOW_NODE_ID) != (peer_id == SLOW_NODE_ID)]
        cluster.set_faults(
            node_id,
            {
                "links": [
                    {"remotes": [f"{cluster.host}:{cluster.PEER_PORT + peer_id}" for peer_id in peer_ids], **DELAY}
                ]
            },
        )
    deadline = time.monotonic() + FAULT_DURATION_S
    for node_id in range(3):
        threading.Thread(
            target=send_payments, args=(create_stub(cluster.endpoints[node_id]), deadline), daemon=True
        ).start()

    start_time, longest_s = None, None
    while (now := time.monotonic()) < deadline:
        is_slow = max(cluster.get_metrics(node_id)["slow_nodes"] for node_id in range(NODE_COUNT)) > 0
        start_time = (start_time or now) if is_slow else None
        if is_slow:
            longest_s = max(longest_s or 0, now - start_time)
        time.sleep(0.5)
    assert longest_s is not None, "no controller has found a slow node"
    cluster.run_cluster_command("status", uses_store=False)
    node = cluster.get_status()["nodes"][SLOW_NODE_ID]
    report_result(
        f"twinlog_slow_nodes is above 0 for {pending_s} s, so that TwinlogSlowNode fires",
        f"it is above 0 for {longest_s:.0f} s; the node has {node['replica_count']} replicas, and slow={node['slow']}",
        longest_s >= pending_s,
    )
