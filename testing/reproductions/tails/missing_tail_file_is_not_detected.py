# Covered by: file_check_reports_only_the_tail_that_has_a_part_in_a_missing_file
"""The file check omits tail files. A holder that lacks one keeps protecting new writes, which a recovery cannot reach.

Steps, on 4 nodes with one group and default settings:
1. Kill the follower. Append 80 MB, so that a checkpoint of the holder writes a tail file.
2. Delete that file. --control keeps it. Wait 15 s.
3. Send 5 payments, and note those that are acknowledged as tail_protected.
4. The disk of the survivor fails. Start it on an empty one, start the follower, and recover the group.

Expected: the holder finds the missing file within seconds, and the survivor fills another tail. So every
tail_protected payment survives. Duration: about 40 s.
"""

import os
import shutil
import time

from rollback_support import IS_CONTROL
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

with DiskCluster(4) as cluster:
    cluster.start_led_by_node_0()
    _, follower_id = cluster.list_placements()[0]
    cluster.stop_process(f"node-{follower_id}")
    for _ in range(90):
        request = log_pb2.AppendRequest(
            group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}]
        )
        reply = cluster.call_with_retries("Append", request, node_ids=[0])
    assert reply.tail_protected, f"the last append is not protected by a tail: {reply}"
    assert wait_until(lambda: cluster.get_metrics(2)["storage_checkpoints_total"], 20), (
        "node 2 has no checkpoint after 20 s"
    )
    time.sleep(2)
    (tail_path,) = (cluster.directory / "node-2").glob("*.data")
    if not IS_CONTROL:
        tail_path.unlink()
    time.sleep(15)
    is_protected = wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 30, 1)
    assert is_protected, "no tail protects the group after 30 s"

    replies = [cluster.append_payment(0, 1) for _ in range(5)]
    protected_balance = max((reply.balances[0] for reply in replies if reply.tail_protected), default=0)
    cluster.run_cluster_command("status", check=False)
    is_detected = "ERROR" in cluster.read_log("node-2")

    cluster.stop_process("node-0", delete_marker=True)
    shutil.rmtree(cluster.directory / "node-0")
    cluster.start_node(0)
    cluster.start_node(follower_id)
    time.sleep(4)
    arguments = ["recover", "--group", 0, "--keep-node", follower_id, "--timeout", "20s"]
    if cluster.run_cluster_command(*arguments, check=False).returncode:
        cluster.run_cluster_command(*arguments, "--accept-data-loss")
    state = cluster.read_balance(follower_id)
    assert not isinstance(state, str), f"the recovered group is not readable: {state}"

report_result(
    f"a balance of {protected_balance}, the last one that was acknowledged as tail_protected",
    f"balance {state[1]} in generation {state[0]}; the holder had logged an error before the payments: {is_detected}",
    state[1] >= protected_balance,
)
