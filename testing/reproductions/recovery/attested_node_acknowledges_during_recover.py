# Expected failure: a race, in about five of six runs. See journal/bugs/recovery/attested-node-keeps-acknowledging.md.
"""A paused leader that is attested as stopped resumes during `recover`, and acknowledges beside the new generation.

Steps, on 2 nodes with 1 group:
1. Node 0 leads alone, and is then paused. Node 1 does not reach it, and has a round trip of 400 ms to the witness.
2. Start `cluster recover --keep-node 1 --stopped-node 0`, and wait until node 1 answers in a new generation.
3. Resume node 0, and send it a payment. --control first waits until the command has ended.

Expected: node 0 acknowledges no payment. Duration: about 30 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rollback_support import IS_CONTROL, FaultCluster, create_cut_rule
from support import report_result, wait_until

ARGUMENTS = ["recover", "--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]


def is_recovered():
    state = cluster.read_balance(1, 0, no_forward=True)
    return not isinstance(state, str) and state[0] > 1


with FaultCluster() as cluster, ThreadPoolExecutor(1) as executor:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1)
    cluster.stop_process("node-1")
    cluster.set_cuts(0, peers=True)
    cluster.append_payment(0, 1)
    delay_rule = {"remotes": cluster.witness_addresses, "outbound": {"delay_ms": 200}, "inbound": {"delay_ms": 200}}
    cluster.set_faults(1, {"links": [create_cut_rule([cluster.get_peer_address(0), cluster.endpoints[0]]), delay_rule]})
    cluster.start_node(1)
    time.sleep(5)
    with cluster.pause_processes("node-0"):
        recovery = executor.submit(cluster.run_cluster_command, *ARGUMENTS, "--endpoints", cluster.endpoints[1])
        assert wait_until(is_recovered, 60, 0.005), "node 1 does not answer in a new generation after 60 s"
        if IS_CONTROL:
            recovery.result()
    reply = cluster.try_payment(0, 100, 2, no_forward=True)
    recovery.result()

report_result(
    "node 0 acknowledges no payment",
    f"it acknowledges one in generation {reply.header.generation}" if reply else "it acknowledges none",
    not reply,
)
