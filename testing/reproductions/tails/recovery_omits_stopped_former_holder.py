# Covered by: silent_node_in_the_rack_of_the_lost_survivor_needs_an_attestation
"""A forced recovery drops `tail_protected` payments that a stopped former holder has on its intact disk.

Steps, on 6 nodes with 1 group. A backfill is limited to 1 KiB/s:
1. Kill node 1. Node 0 acknowledges 20 payments with `tail_protected`. Append 3 MB, which no new
   holder gets in time. With --compacted, the leader compacts them instead.
2. Kill the holder. Node 0 continues with the next holder. --control starts the former holder again now.
3. Node 0 loses its disk. Start node 1, and recover the group with `--stopped-node 0`, which does not name the holder.
4. Start the former holder. If the recovery was refused, repeat it.

Expected: the 20 payments survive, because only one of their two disks is lost. Duration: about 45 s.
"""

import shutil
import time

from backlog_support import NODE_FLAGS, append_backlog, mount_leader_disk, unmount_leader_disk
from rollback_support import IS_CONTROL, FaultCluster
from support import report_result, wait_until

RECOVERY_FLAGS = ["--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]

with FaultCluster(6, NODE_FLAGS) as cluster:
    mount_leader_disk(cluster)
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
    holder_id = cluster.get_status()["single_copy_groups"][0]["holder_node_id"]
    replies = [cluster.append_payment(0, 1) for _ in range(20)]
    assert all(reply.tail_protected for reply in replies), "a payment is not protected by the tail"
    protected_balance = replies[-1].balances[0]
    append_backlog(cluster)
    cluster.stop_process(f"node-{holder_id}")
    cluster.append_payment(0, 0)
    if IS_CONTROL:
        cluster.start_node(holder_id)
    time.sleep(2)
    assert not cluster.append_payment(0, 0).tail_protected, "the next holder has the whole tail"
    unmount_leader_disk(cluster)
    cluster.cut_power("node-0")
    shutil.rmtree(cluster.directory / "node-0")
    cluster.start_node(1)
    time.sleep(4)
    exit_status = cluster.run_cluster_command("recover", *RECOVERY_FLAGS, check=False).returncode
    if not IS_CONTROL:
        cluster.start_node(holder_id)
    time.sleep(8)
    if exit_status:
        cluster.run_cluster_command("recover", *RECOVERY_FLAGS)
    state = cluster.read_balance(1)
    assert not isinstance(state, str), state
    cluster.run_cluster_command("status", check=False)
    cluster.print_log_lines("(?i)tail.*(delet|remov|discard|releas)|(delet|remov|discard|releas).*tail")

report_result(
    f"balance {protected_balance}",
    f"the first recovery exits with {exit_status}, and the balance is {state[1]} of {protected_balance}",
    state[1] == protected_balance,
)
