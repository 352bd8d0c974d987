# Covered by: forced_recovery_waits_for_a_tail_with_read_errors
"""A read error of a few seconds on a holder makes a forced recovery skip an intact tail, which the holder then deletes.

Steps, on 4 nodes with one group and default settings:
1. Kill the follower. Append 80 MB, so that a checkpoint of the holder writes a tail file. Then send 5 payments.
2. Rack a loses power, and the survivor's disk fails. Start all nodes. The tail cannot be proven complete, so the group
   needs a forced recovery, which appends it.
3. Print the plan. Then run the recovery, while reads of the holder's data files fail with EIO for 8 s.
   --control leaves out the read errors.

Expected: the recovery waits for the tail or fails, so that the 5 protected payments are in the group in the end, or
the holder keeps its tail. Duration: about 45 s.
"""

import errno
import os
import shutil
import threading
import time

from file_fault_support import IS_CONTROL, Cluster
from support import create_payment, log_pb2, report_result, wait_until

APPEND_COUNT, VALUE_BYTES, PAYMENT_COUNT, FAULT_DURATION_S, HOLDER_ID = 90, 900_000, 5, 8, 2


def run_recovery(*flags):
    result = cluster.run_command("cluster", "recover", "--group", 0, "--keep-node", follower_id, *flags)
    print(f"$ twinlog cluster recover {' '.join(flags)}\n{result.stdout}{result.stderr[-600:]}[{result.returncode}]")
    return result.returncode


with Cluster(4) as cluster:
    cluster.start_cluster(1)
    placement = cluster.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups[0]
    assert placement.primary_node_id == 0, f"expected primary_node_id=0, got {placement}"
    follower_id = placement.secondary_node_id
    cluster.stop_process(f"node-{follower_id}")
    for _ in range(APPEND_COUNT):
        cluster.append_records([log_pb2.NewRecord(value=os.urandom(VALUE_BYTES))])
    assert wait_until(lambda: cluster.get_metrics(HOLDER_ID)["storage_checkpoints_total"], 20), "no holder checkpoint"
    replies = [cluster.call_with_retries("Append", create_payment(0)) for _ in range(PAYMENT_COUNT)]
    assert all(reply.tail_protected for reply in replies), f"a payment is not protected by a tail: {replies}"

    for node_id in (0, HOLDER_ID):
        cluster.stop_process(f"node-{node_id}", delete_marker=True)
    shutil.rmtree(cluster.directory / "node-0")
    (tail_path,) = cluster.list_files(HOLDER_ID, "*.data")
    for node_id in (0, HOLDER_ID, follower_id):
        cluster.start_node(node_id)
    time.sleep(6)
    run_recovery("--dry-run")
    if not IS_CONTROL:
        cluster.set_file_fault(HOLDER_ID, "read", errno.EIO, ".data")
    timer = threading.Timer(FAULT_DURATION_S, cluster.clear_file_fault, [HOLDER_ID])
    timer.start()
    exit_status = run_recovery("--accept-data-loss")
    timer.join()
    if exit_status:
        assert run_recovery("--accept-data-loss") == 0, "the recovery fails after the end of the read errors"
    assert cluster.wait_until_paired(30), "the recovered group is not paired after 30 s"
    reply = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=[b"alice"]))
    balance = int(reply.results[0].record.value or 0)
    is_deleted = balance != PAYMENT_COUNT and wait_until(lambda: not tail_path.exists(), 60)

report_result(
    f"balance {PAYMENT_COUNT}, or the holder keeps the tail",
    f"`recover` exits with {exit_status}; balance {balance}, end_offset {reply.end_offset}; tail file deleted: {is_deleted}",
    balance == PAYMENT_COUNT or not is_deleted,
)
