# Covered by: silent_former_holder_of_an_available_group_counts_until_it_has_a_second_copy
"""`remove-node` succeeds for a stopped former holder that has the only second copy of `tail_protected` payments.

Steps, on 8 nodes with 4 groups. A backfill is limited to 1 KiB/s:
1. Kill node 1. Group 0 acknowledges 20 payments on node 0, with `tail_protected`. Append 3 MB, which no new
   holder gets in time. With --compacted, the leader compacts them instead.
2. Kill the holder. Node 0 continues with the next holder. --control starts the former holder again now.
3. Run `cluster remove-node HOLDER`. If it succeeds, erase that disk, as docs/reference/placement.md says.
   Otherwise start the holder.
4. Node 0 loses its disk. Start node 1, and recover the group.

Expected: `remove-node` refuses, and every payment survives. Duration: about 50 s.
"""

import time

from backlog_support import NODE_FLAGS, append_backlog, mount_leader_disk, unmount_leader_disk
from operator_support import IS_CONTROL, PaymentCluster
from support import report_result

with PaymentCluster(node_count=8, node_flags=NODE_FLAGS) as cluster:
    mount_leader_disk(cluster)
    cluster.start_cluster(group_count=4)
    assert cluster.send_payment(0)
    cluster.stop_process("node-1")
    cluster.wait_until_protected(0)
    replies = [cluster.send_payment(0) for _ in range(20)]
    assert all(reply.tail_protected for reply in replies), "a payment is not protected by the tail"
    protected_balance = replies[-1].balances[0]
    append_backlog(cluster)
    holder_id = cluster.wait_until_protected(0)["holder_node_id"]
    cluster.stop_process(f"node-{holder_id}")
    cluster.append_values(0, [b"next epoch"], [0])
    if IS_CONTROL:
        cluster.start_node(holder_id)
    time.sleep(3)
    is_removed = cluster.run_cluster_command("remove-node", holder_id, "--stall-timeout", "8s").returncode == 0
    if is_removed:
        cluster.erase_node(holder_id)
    elif not IS_CONTROL:
        cluster.start_node(holder_id)
    unmount_leader_disk(cluster)
    cluster.erase_node(0)
    cluster.start_node(1)
    time.sleep(5)
    flags = ["--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]
    assert cluster.run_cluster_command("recover", *flags, uses_store=False).returncode == 0
    balance = cluster.get_balance(0)
    assert balance is not None, "group 0 does not answer after the recovery"

report_result(
    f"node {holder_id} is not removed, and the balance is at least {protected_balance}",
    f"removed: {is_removed}, balance {balance} of {protected_balance}",
    not is_removed and balance >= protected_balance,
)
