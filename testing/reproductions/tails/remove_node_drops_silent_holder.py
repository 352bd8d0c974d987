# Covered by: silent_holder_of_an_unavailable_group_is_not_safe_to_stop_or_remove
"""`remove-node` succeeds for a stopped holder that has the only copy of acknowledged payments.

1. Kill node 1. Group 0 acknowledges 20 payments on node 0, with `tail_protected`.
2. Node 0 loses its disk, and the holder is stopped with its disk intact. --control leaves the holder running.
3. Start node 1. The status says that group 0 waits for the tail on the holder.
4. Run `cluster remove-node HOLDER`. If it succeeds, erase that disk, as docs/reference/placement.md says.
   Otherwise start the holder.
5. Recover group 0 from node 1.

Expected: `remove-node` and `--safe-to-stop` refuse the holder, and every payment survives.
"""

import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, wait_until

with PaymentCluster(node_count=8) as cluster:
    cluster.start_cluster(group_count=8)
    assert cluster.send_payment(0)
    cluster.stop_process("node-1")
    holder_id = cluster.wait_until_protected(0)["holder_node_id"]
    replies = [cluster.send_payment(0) for _ in range(20)]
    assert all(reply.tail_protected for reply in replies), "a payment is not protected by the tail"
    acknowledged_balance = replies[-1].balances[0]
    cluster.erase_node(0)
    if not IS_CONTROL:
        cluster.stop_process(f"node-{holder_id}")
    cluster.start_node(1)

    def find_reason():
        rows = cluster.get_status()["unavailable_groups"]
        return next((row for row in rows if row["group"] == 0 and f"tail on node {holder_id}" in row["reason"]), None)

    assert (row := wait_until(find_reason, 20)), f"the status does not name the tail on node {holder_id}"
    print(row)
    time.sleep(2)
    is_safe_to_stop = cluster.is_safe_to_stop(holder_id)
    is_removed = cluster.run_cluster_command("remove-node", holder_id, "--stall-timeout", "8s").returncode == 0
    if is_removed:
        cluster.erase_node(holder_id)
    elif not IS_CONTROL:
        cluster.start_node(holder_id)
        time.sleep(3)
    flags = ["--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]
    assert cluster.run_cluster_command("recover", *flags, uses_store=False).returncode == 0
    balance = cluster.get_balance(0)
    report_result(
        f"node {holder_id} is neither safe to stop nor removed, and the balance is {acknowledged_balance}",
        f"safe to stop: {is_safe_to_stop}, removed: {is_removed}, balance {balance} of {acknowledged_balance}",
        not is_safe_to_stop and not is_removed and balance == acknowledged_balance,
    )
