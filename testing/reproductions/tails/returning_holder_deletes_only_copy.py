# Covered by: tail_stays_as_an_archive_unless_the_forced_recovery_has_appended_it
"""A holder that has missed a forced recovery deletes the only copy of acknowledged records, and `dump` never shows it.

1. Kill node 1. Group 0 acknowledges a record on node 0, with `tail_protected`.
2. Node 0 loses its disk, and the holder is stopped with its disk intact. --control leaves the holder running.
3. Start node 1, and run a forced recovery of group 0 that gives up both disks.
4. The holder's disk turns up. Run `twinlog dump` on it, as step 5 of the forced recovery says.
5. Start the holder, wait until it holds no tail, stop it, and run `twinlog dump --archived`.

Expected: the group has the record, or a dump prints it, so that the operator can reconcile.
"""

import base64
import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, wait_until

VALUE = b"settlement 4711"


def is_record_dumped(cluster, node_id):
    arguments = ["dump", "--data-dir", cluster.directory / f"node-{node_id}", "--group", 0, "--records", "--json"]
    outputs = [cluster.run_command(*arguments, *flags).stdout for flags in ([], ["--archived"])]
    return any(base64.b64encode(VALUE).decode() in output for output in outputs)


with PaymentCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=6)
    assert cluster.send_payment(0)
    cluster.stop_process("node-1")
    holder_id = cluster.wait_until_protected(0)["holder_node_id"]
    assert cluster.append_values(0, [VALUE], [0]).tail_protected
    cluster.erase_node(0)
    if not IS_CONTROL:
        cluster.stop_process(f"node-{holder_id}")
    cluster.start_node(1)
    time.sleep(4)
    flags = ["--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]
    if not IS_CONTROL:
        flags += ["--stopped-node", holder_id]
    assert cluster.run_cluster_command("recover", *flags, uses_store=False).returncode == 0
    if VALUE.decode() in cluster.run_command("read", "--group", 0).stdout:
        report_result("the record can be read", "group 0 has the record", True)

    is_dumped_before_start = is_record_dumped(cluster, holder_id)
    cluster.start_node(0)
    cluster.start_node(holder_id)
    cluster.wait_until_listening(holder_id)
    cluster.run_cluster_command("recover", "--all-unavailable", "--keep-node", 1, uses_store=False, is_printed=False)
    is_deleted = wait_until(lambda: cluster.get_metrics(holder_id).get("held_tails") == 0, 60)
    archived_groups = cluster.get_status()["nodes"][holder_id]["archived_groups"]
    cluster.terminate_node(holder_id)
    is_dumped_after_start = is_record_dumped(cluster, holder_id)
    report_result(
        "a dump of the holder prints the record",
        f"dumped before the holder's start: {is_dumped_before_start}; tails deleted: {is_deleted}; archived groups: "
        f"{archived_groups}; dumped afterwards: {is_dumped_after_start}",
        is_dumped_before_start and is_dumped_after_start,
    )
