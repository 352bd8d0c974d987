# Covered by: recover_advises_no_loss_while_the_kept_node_cannot_read_its_register
"""`cluster recover` says that a group has no complete tail while the kept node is still checking its disk.

The witness is MinIO, on which a node that is back soon after a reboot is inactive for up to 10 s.

1. Node 1 loses power. Group 0 commits on node 0, with a complete tail. Node 0 then loses its disk.
2. Start node 1, and run `cluster recover --group 0 --keep-node 1` at once, as docs/runbook.md says.
   --control first waits for 12 s.

Expected: the command recovers the group, or at least does not advise --accept-data-loss.
"""

import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result

with PaymentCluster(node_count=6) as cluster:
    cluster.start_minio()
    cluster.start_cluster(group_count=6, has_cas_service=False)
    cluster.stop_process("node-1", delete_marker=True)
    cluster.wait_until_protected(0)
    assert all(cluster.send_payment(0).tail_protected for _ in range(3))  # The holder then has seen a commit.
    cluster.erase_node(0)
    cluster.start_node(1)
    cluster.wait_until_listening(1)
    if IS_CONTROL:
        time.sleep(12)
    arguments = ["recover", "--group", 0, "--keep-node", 1]
    result = cluster.run_cluster_command(*arguments, uses_store=False)
    if result.returncode:
        time.sleep(10)
        assert cluster.run_cluster_command(*arguments, uses_store=False).returncode == 0, "the tail is not complete"
    report_result(
        "the command does not advise --accept-data-loss for a complete tail",
        f"exit status {result.returncode}: {result.stderr[-220:] if result.returncode else 'recovered'}",
        "--accept-data-loss" not in result.stderr,
    )
