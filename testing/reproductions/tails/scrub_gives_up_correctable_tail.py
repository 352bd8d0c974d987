# Covered by: scrub_reports_only_the_tail_with_a_corrupt_block
"""The scrub invalidates a tail that its parity corrects, so the group needs `--accept-data-loss` and a new generation.

Steps, on 4 nodes with one group. The two settings only shorten the waits for a checkpoint and for the scrub:
1. Kill the follower. Append 10 MB and 5 payments, which the tail on node 2 protects.
2. The disk of the survivor fails. Flip one bit in the tail file, and wait 10 s. --control keeps the default scrub_interval
   of 10 minutes, so that no scrub reads the bit.
3. Start the follower, and the survivor on an empty disk. Run `cluster recover` without --accept-data-loss.

Expected: the group continues in generation 1 with all payments. Duration: about 30 s.
"""

import os
import shutil
import time

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

SETTINGS = ["storage.checkpoint_mb=4"] + ([] if IS_CONTROL else ["storage.scrub_interval=3s"])

with DiskCluster(4, SETTINGS) as cluster:
    cluster.start_led_by_node_0()
    _, follower_id = cluster.list_placements()[0]
    cluster.stop_process(f"node-{follower_id}")
    assert wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 20), "no tail protects the group after 20 s"
    values = [os.urandom(900_000) for _ in range(12)]
    for value in values:
        request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": value}])
        cluster.call_with_retries("Append", request, node_ids=[0])
    assert wait_until(lambda: cluster.get_metrics(2)["storage_checkpoints_total"], 20), "node 2 has no checkpoint"
    replies = [cluster.append_payment(0, 1) for _ in range(5)]
    assert all(reply.tail_protected for reply in replies), f"a payment is not protected by a tail: {replies}"
    time.sleep(1)

    cluster.stop_process("node-0", delete_marker=True)
    shutil.rmtree(cluster.directory / "node-0")
    tail_path = min((cluster.directory / "node-2").glob("*.data"))
    flip_bit(tail_path, tail_path.read_bytes().index(values[0][:64]))
    time.sleep(10)

    cluster.start_node(0)
    cluster.start_node(follower_id)
    time.sleep(4)
    arguments = ["recover", "--group", 0, "--keep-node", follower_id, "--timeout", "20s"]
    if cluster.run_cluster_command(*arguments, check=False).returncode:
        cluster.run_cluster_command(*arguments, "--accept-data-loss")
    assert cluster.wait_until_paired(30), "the recovered group is not paired after 30 s"
    state = cluster.read_balance(follower_id)

report_result("(generation, balance) is (1, 5)", f"(generation, balance) is {state}", state == (1, 5))
