# Covered by: silent_nodes_of_the_other_rack_count_as_holders
"""A forced recovery drops `tail_protected` transfers that a stopped former holder in the other rack has on its disk.

Steps, on 8 nodes with 4 groups. A backfill is limited to 1 KiB/s:
1. Kill node 1. Group 0 acknowledges 20 transfers on node 0, with a tail in rack-b. Append 3 MB, which no new
   holder gets in time. With --compacted, the leader compacts them instead.
2. Kill the holder, and run `cluster drain-node` for it. Node 0 continues with the next holder.
   With --no-ledger-leader nothing is drained, and each transfer only opens a hold in group 0, so that no group
   with transfers has a leader in step 3. --control does neither.
3. Node 0 loses its disk. Start node 1, and recover the group with `--stopped-node 0`, which does not name the holder.
4. Start the former holder. If the recovery was refused, repeat it.

Expected: the 20 transfers survive, because only one of their two disks is lost. Duration: about 60 s.
"""

import os
import sys
import time

from backlog_support import NODE_FLAGS, append_backlog, mount_leader_disk, unmount_leader_disk
from ledger_support import create_transfer
from operator_support import IS_CONTROL, PaymentCluster
from support import append_with_retries, report_result, wait_until

HAS_NO_LEDGER_LEADER = "--no-ledger-leader" in sys.argv and not IS_CONTROL
RECOVERY_FLAGS = ["--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss", "--timeout", "15s"]


def send_transfer(cluster):
    request = create_transfer(os.urandom(16), 0, b"alice", [(2, b"bob", 1)])
    if HAS_NO_LEDGER_LEADER:
        hold = {"id": os.urandom(8), "amount": 1, "timeout_ms": 3_600_000}
        request = create_transfer(os.urandom(16), 0, b"alice", new_hold=hold)
    request.credit_wait_ms = 3000
    return append_with_retries(cluster.create_stubs(), request, attempt_timeout_s=5)


with PaymentCluster(node_count=8, node_flags=NODE_FLAGS) as cluster:
    mount_leader_disk(cluster)
    cluster.start_cluster(group_count=4)
    send_transfer(cluster)
    time.sleep(3)
    cluster.stop_process("node-1")

    def find_remote_holder():
        row = send_transfer(cluster).tail_protected and cluster.find_single_copy_group(0)
        return row and (row["holder_node_id"] or 0) % 2 == 1 and row["holder_node_id"]

    assert wait_until(find_remote_holder, 30), "group 0 has no tail in rack-b after 30 s"
    replies = [send_transfer(cluster) for _ in range(20)]
    assert all(reply.tail_protected for reply in replies), "a transfer is not protected by the tail"
    protected_balance = replies[-1].payer_balance
    append_backlog(cluster)
    assert (holder_id := find_remote_holder()), "the tail has left rack-b"
    cluster.stop_process(f"node-{holder_id}")
    assert not cluster.append_values(0, [b"next epoch"], [0]).tail_protected, "the next holder protects the write"
    if not IS_CONTROL and not HAS_NO_LEDGER_LEADER:
        cluster.run_cluster_command("drain-node", holder_id, "--stall-timeout", "8s")
    time.sleep(2)
    assert not cluster.find_single_copy_group(0)["is_tail_protected"], "the next holder has the whole tail"
    unmount_leader_disk(cluster)
    cluster.erase_node(0)
    cluster.start_node(1)
    time.sleep(4)
    exit_status = cluster.run_cluster_command("recover", *RECOVERY_FLAGS, uses_store=False).returncode
    cluster.start_node(holder_id)
    time.sleep(6)
    if exit_status:
        cluster.run_cluster_command("recover", *RECOVERY_FLAGS, uses_store=False)
    balance = cluster.get_balance(0)
    assert balance is not None, "group 0 does not answer after the recovery"

report_result(
    f"alice has a balance of at most {protected_balance}",
    f"the first recovery exits with {exit_status} while node {holder_id} is stopped, and alice has {balance} "
    f"after a protected reply with {protected_balance}",
    balance <= protected_balance,
)
