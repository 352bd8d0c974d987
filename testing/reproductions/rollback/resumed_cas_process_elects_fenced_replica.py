# Covered by: nodes_that_start_on_a_restarted_store_wait_for_each_other
"""A CAS process resumes from a memory image without a fence, and the fenced replica starts alone and leads.

A paused process with its own directory is the image. A second process on a copy, behind the same proxy, is the further
run of that machine, which the revert discards.

Steps, on 2 nodes with 1 group and default settings:
1. Kill both nodes. Take an image of CAS process 0, and cut process 2 off. --all-images takes an image of each instead.
2. Node 0 starts, fences node 1, and acknowledges a payment. It is killed with its disk intact.
3. Kill process 1, revert process 0 to its image, and reconnect process 2. --control omits the revert.
4. Start node 1, and send it a payment.

Expected: node 1 waits for a second node, or its balance includes the payment of step 2. Duration: about 45 s.
"""

import signal
import sys
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result
from witness_support import WITNESS_LISTEN_PORT, start_cas_behind_proxies, start_witness_copy

HAS_ALL_IMAGES = "--all-images" in sys.argv
IMAGE_INDEXES = range(3) if HAS_ALL_IMAGES else [0]


def send_signal(name, signal_number):
    cluster.processes[name].send_signal(signal_number)


def refuse_connection():
    raise ConnectionRefusedError("the link to process 2 is cut")


with FaultCluster() as cluster:
    proxies = start_cas_behind_proxies(cluster)
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.append_payment(0, 1, min_copies=2)
    time.sleep(4)
    with cluster.pause_processes("node-0"):
        cluster.stop_process("node-1")
        cluster.stop_process("node-0")  # Its open connections would deliver the fence to an image.
    for index in IMAGE_INDEXES:
        send_signal(f"witness-{index}", signal.SIGSTOP)
    for index in IMAGE_INDEXES:
        start_witness_copy(cluster, proxies[index], index)
    time.sleep(8)
    if not HAS_ALL_IMAGES:
        send_signal("witness-2", signal.SIGSTOP)
        proxies[2].wait_until_unblocked = refuse_connection
    cluster.start_node(0, "--set", "witness.trust_restarted_store=true")
    first_reply = cluster.append_payment(0, 100)
    time.sleep(3)
    cluster.stop_process("node-0")
    if not HAS_ALL_IMAGES:
        cluster.stop_process("witness-1")
    for index in [] if IS_CONTROL else IMAGE_INDEXES:
        cluster.stop_process(f"copy-{index}")
        proxies[index].target_address = (cluster.host, WITNESS_LISTEN_PORT + index)
    for index in [] if IS_CONTROL else IMAGE_INDEXES:
        send_signal(f"witness-{index}", signal.SIGCONT)
    if not HAS_ALL_IMAGES:
        del proxies[2].wait_until_unblocked
        send_signal("witness-2", signal.SIGCONT)
    time.sleep(5)
    cluster.start_node(1)
    reply = cluster.try_payment(1, 10, 20)
    cluster.print_log_lines("has restarted while")

report_result(
    "an error, or balance 111",
    f"balance {reply.balances[0]} at offset {reply.first_offset}, after balance 101 at offset {first_reply.first_offset}"
    if reply
    else "an error",
    not reply or reply.balances[0] == 111,
)
