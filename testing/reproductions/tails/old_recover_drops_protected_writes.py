# Covered by: survivor_that_was_attested_to_be_gone_stops
"""`cluster recover` of release 0.4.0 runs on a cluster at format version 5, and drops writes that a running holder has.

docs/runbook.md requires the new binary only for the commands that use the store, and `recover` does not.

1. Kill node 1. Group 0 acknowledges 20 payments on node 0, with `tail_protected`.
2. Append 3 MB, which a backfill at 1 KiB/s cannot copy in time, and restart the holder.
   With --compacted, the leader has compacted them instead.
   The group gets another holder, and the first one retains its tail.
3. Node 0 loses its disk. Start node 1.
4. Run `cluster recover --accept-data-loss` with $TWINLOG_0_4, and with $TWINLOG if that refuses.
   --control uses only $TWINLOG.

Expected: the 20 payments survive.
"""

import time

from backlog_support import NODE_FLAGS, append_backlog, mount_leader_disk, unmount_leader_disk
from operator_support import IS_CONTROL, PaymentCluster
from support import TWINLOG, find_binary, report_result

with PaymentCluster(node_count=6, node_flags=NODE_FLAGS) as cluster:
    mount_leader_disk(cluster)
    cluster.start_cluster(group_count=6)
    assert cluster.send_payment(0)
    cluster.stop_process("node-1")
    holder_id = cluster.wait_until_protected(0)["holder_node_id"]
    replies = [cluster.send_payment(0) for _ in range(20)]
    assert all(reply.tail_protected for reply in replies), "a payment is not protected by the tail"
    protected_balance = replies[-1].balances[0]
    append_backlog(cluster)
    cluster.terminate_node(holder_id)
    assert not cluster.send_payment(0).tail_protected, "the tail has moved to the next holder"
    cluster.start_node(holder_id)
    time.sleep(2)
    unmount_leader_disk(cluster)
    cluster.erase_node(0)
    cluster.start_node(1)
    time.sleep(4)
    flags = ["--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]
    for binary in [TWINLOG] if IS_CONTROL else [find_binary("TWINLOG_0_4"), TWINLOG]:
        result = cluster.run_command("cluster", "recover", *flags, binary=binary)
        print(result.stdout, result.stderr)
        if result.returncode == 0:
            break
    assert result.returncode == 0, "no release has recovered group 0"
    balance = cluster.get_balance(0)
    report_result(
        f"a balance of at least {protected_balance}",
        f"balance {balance}, after a protected payment with balance {protected_balance}",
        balance >= protected_balance,
    )
