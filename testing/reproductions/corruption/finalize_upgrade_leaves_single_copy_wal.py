# Covered by: checkpoint_replaces_the_wal_files_from_before_a_migration
"""After `finalize-upgrade`, one corrupt bit in an earlier WAL page takes all writes of format version 6 out of the group.

Steps, on 2 nodes with one group and default settings:
1. Create the cluster with 0.5.0, or with --control with this release. Send one payment with a memo.
2. Migrate the cluster, run `finalize-upgrade`, and wait 15 s.
3. Kill node 1. Node 0 acknowledges 10 payments, and is killed too.
4. Flip one bit of the memo, if the WAL of node 0 still has it. Node 1 gets an empty disk. Start both.

Expected: one corrupt page loses nothing, so the balance is 11 in generation 1. Duration: about 70 s.
"""

import contextlib
import shutil
import time

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import TWINLOG, create_payment, find_binary, report_result

MEMO = b"memo of the first payment"

with DiskCluster(2) as cluster:
    cluster.binary = TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_5")
    cluster.start_led_by_node_0()
    payment = create_payment(0)
    payment.records.add(value=MEMO)
    cluster.call_with_retries("Append", payment)

    cluster.migrate_cluster()
    assert cluster.wait_until_paired(30), "the group is not paired 30 s after the migration"
    cluster.run_cluster_command("finalize-upgrade")
    time.sleep(15)

    cluster.stop_process("node-1", delete_marker=True)
    for _ in range(10):
        cluster.append_payment(0, 1)
    cluster.stop_process("node-0")

    with contextlib.suppress(AssertionError):  # A checkpoint has replaced that file.
        flip_bit(*cluster.find_wal_bytes(0, MEMO))
    shutil.rmtree(cluster.directory / "node-1")
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    if not cluster.wait_until_paired(20):
        cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 0, "--accept-data-loss")
    state = cluster.read_balance(0)

report_result("(generation, balance) is (1, 11)", f"(generation, balance) is {state}", state == (1, 11))
