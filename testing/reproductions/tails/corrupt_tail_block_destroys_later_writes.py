# Covered by: export_of_a_tail_skips_only_its_corrupt_block
"""One corrupt block of a tail makes a recovery drop every later protected write, which the holder then deletes.

Steps, on 4 nodes with one group and default settings:
1. Kill the follower. Append 80 MB, so that a checkpoint of the holder writes a tail file. Then send 5 payments.
2. The disk of the survivor fails. Corrupt 64 KiB of the first record of the tail file. --control leaves that out.
3. Start the follower, and the survivor on an empty disk. Recover the group, and wait for the pairing.

Expected: only the corrupt block is lost. The payments, which are intact in the holder's WAL, are in the recovered
group, or remain for `twinlog dump`. Duration: about 40 s.
"""

import os
import shutil
import time

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

APPEND_COUNT, VALUE_BYTES = 90, 900_000
ENCODED_KEY = '"YWxpY2U="'  # The key of the payments in base64.


def count_dumped_payments(cluster):
    """Stops the nodes, and returns the most payments that one replica or archive has."""
    counts = []
    for node_id in cluster.node_ids:
        cluster.stop_process(f"node-{node_id}")
        arguments = ["dump", "--data-dir", cluster.directory / f"node-{node_id}", "--group", 0, "--records", "--json"]
        counts += [cluster.run_command(*arguments, *flags).stdout.count(ENCODED_KEY) for flags in ([], ["--archived"])]
    return max(counts)


with DiskCluster(4) as cluster:
    cluster.start_led_by_node_0()
    _, follower_id = cluster.list_placements()[0]
    cluster.stop_process(f"node-{follower_id}")
    values = [os.urandom(VALUE_BYTES) for _ in range(APPEND_COUNT)]
    for value in values:
        request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": value}])
        cluster.call_with_retries("Append", request, node_ids=[0])
    assert wait_until(lambda: cluster.get_metrics(2)["storage_checkpoints_total"], 20), "node 2 has no checkpoint"
    replies = [cluster.append_payment(0, 1) for _ in range(5)]
    assert all(reply.tail_protected for reply in replies), f"a payment is not protected by a tail: {replies}"

    cluster.stop_process("node-0", delete_marker=True)
    shutil.rmtree(cluster.directory / "node-0")
    (tail_path,) = (cluster.directory / "node-2").glob("*.data")
    if not IS_CONTROL:
        # The parity of the file corrects up to 32 sectors of 256 KiB.
        first_position = tail_path.read_bytes().index(values[0][:64])
        for position in range(first_position, first_position + (64 << 10), 512):
            flip_bit(tail_path, position)
    cluster.start_node(0)
    cluster.start_node(follower_id)
    time.sleep(4)
    arguments = ["recover", "--group", 0, "--keep-node", follower_id, "--timeout", "20s"]
    if cluster.run_cluster_command(*arguments, check=False).returncode:
        cluster.run_cluster_command(*arguments, "--accept-data-loss")
    assert cluster.wait_until_paired(30), "the recovered group is not paired after 30 s"
    is_deleted = wait_until(lambda: not tail_path.exists(), 30)
    state = cluster.read_balance(follower_id)
    payment_count = count_dumped_payments(cluster)

report_result(
    "the 5 payments are in the group or in an archive, or the holder keeps the tail",
    f"(generation, balance) is {state}; `dump` finds {payment_count} payments; the tail file is deleted: {is_deleted}",
    state[1] == 5 or payment_count == 5 or not is_deleted,
)
