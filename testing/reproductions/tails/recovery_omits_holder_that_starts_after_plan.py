# Covered by: plan_gains_the_tail_of_a_holder_that_has_started_and_never_drops_one
"""A forced recovery omits the tail of a former holder that becomes active between the plan and its execution.

Steps, on 4 nodes with one group and default settings:
1. Kill the follower. Send 5 payments, which the tail on node 2 protects. Kill node 2, and send an unprotected payment.
2. The survivor's disk fails. Start the follower, and run `cluster recover --stopped-node 0 --accept-data-loss`.
3. Start node 2 when the command has printed its plan. It is active before the command executes that plan.
   --control starts node 2 before the command.

Expected: the group has the 5 protected payments, or the command fails because its plan has changed. Duration: about 25 s.
"""

import subprocess
import time

from file_fault_support import IS_CONTROL, Cluster
from support import TWINLOG, create_payment, log_pb2, report_result, wait_until

PAYMENT_COUNT, HOLDER_ID = 5, 2


def is_holder_active():
    try:
        return cluster.get_metrics(HOLDER_ID)["record_counter"] > 0
    except (OSError, KeyError):
        return False


def get_generation():
    return cluster.stubs[follower_id].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).generations.get(0, 1)


with Cluster(4) as cluster:
    cluster.start_cluster(1)
    placement = cluster.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups[0]
    assert placement.primary_node_id == 0, f"expected primary_node_id=0, got {placement}"
    follower_id = placement.secondary_node_id
    cluster.stop_process(f"node-{follower_id}")
    time.sleep(2)
    replies = [cluster.call_with_retries("Append", create_payment(0)) for _ in range(PAYMENT_COUNT)]
    assert all(reply.tail_protected for reply in replies), f"a payment is not protected by a tail: {replies}"
    cluster.stop_process(f"node-{HOLDER_ID}")
    assert not cluster.call_with_retries("Append", create_payment(0)).tail_protected, "the holder is not replaced"
    cluster.stop_process("node-0")
    cluster.start_node(follower_id)
    if IS_CONTROL:
        cluster.start_node(HOLDER_ID)
    time.sleep(5)

    arguments = ["cluster", "recover", "--group", "0", "--keep-node", str(follower_id), "--stopped-node", "0"]
    arguments += ["--accept-data-loss"]
    command = [TWINLOG, *arguments, "--endpoints", ",".join(cluster.endpoints)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            print(line, end="")
            if "at risk" in line and f"node-{HOLDER_ID}" not in cluster.processes:
                plan_time = time.monotonic()
                cluster.start_node(HOLDER_ID)
                assert wait_until(is_holder_active, 2, 0.02), "node 2 has no node record 2 s after its start"
                holder_status = next(node for node in cluster.get_status()["nodes"] if node["node_id"] == HOLDER_ID)
                assert not holder_status["inactive_reason"], f"node 2 is inactive: {holder_status}"
                assert get_generation() == 1, "the recovery has taken effect before node 2 was active"
                print(f"node 2 is active {time.monotonic() - plan_time:.1f} s after the plan")
    if process.returncode:
        print(cluster.run_checked(*arguments))
    reply = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=[b"alice"]))
    balance = int(reply.results[0].record.value or 0)

report_result(
    f"balance {PAYMENT_COUNT}",
    f"`recover` exits with {process.returncode}; balance {balance}",
    balance == PAYMENT_COUNT,
)
