# Covered by: page_that_spans_a_recovery_loses_only_the_times_at_its_mark
"""After a forced recovery on nodes of 0.5.0, `backup run` of this release withdraws the snapshots from before the loss.

Steps, on nodes of 0.5.0, or with --control on nodes of this release:
1. Write, note the time, kill the follower, write to the tail, and run the backup.
2. Erase the survivor and its holder, recover the group from the follower, write, and run the backup again.
3. Restore the noted time.

Expected: "earlier snapshots keep" the lost records, so the restore succeeds. Duration: about 25 s.
"""

import time

from backup_support import create_restore_target, list_restorable_times
from operator_support import PaymentCluster
from support import IS_CONTROL, TWINLOG, find_binary, get_leader, get_unix_ms, report_result
from upgrade_support import MixedCluster


class MixedPaymentCluster(MixedCluster, PaymentCluster):
    create_stubs = PaymentCluster.create_stubs


def run_backup(cluster, url):
    result = cluster.run_command("backup", "run", "--to", url, "--once", binary=TWINLOG)
    assert result.returncode == 0, result.stderr
    return list_restorable_times(url)


with MixedPaymentCluster(4, binary=TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_5")) as source:
    source.start_cluster(1)
    url = source.directory / "backup"
    for _ in range(3):
        assert source.send_payment(0)
        snapshot_time = get_unix_ms()
        time.sleep(0.3)
    assert source.send_payment(0)
    survivor_id = get_leader(source.create_stubs()[0])
    placement = source.get_metadata(survivor_id).groups[0]
    (follower_id,) = {placement.primary_node_id, placement.secondary_node_id} - {survivor_id}
    source.stop_process(f"node-{follower_id}")
    lost_node_ids = [source.wait_until_protected(0)["holder_node_id"], survivor_id]
    times = run_backup(source, url)
    assert any(start <= snapshot_time <= end for start, end in times), f"{times} lack {snapshot_time}"

    for node_id in lost_node_ids:
        source.processes[f"node-{node_id}"].kill()
    for node_id in lost_node_ids:
        source.erase_node(node_id)
    for node_id in [follower_id, *lost_node_ids]:
        source.start_node(node_id)
    time.sleep(3)
    result = source.run_command("cluster", "recover", "--group", 0, "--keep-node", follower_id, "--accept-data-loss")
    assert result.returncode == 0, result.stderr
    assert source.wait_until_paired(30) and source.send_payment(0)
    print(f"restorable before the loss: {times}, afterwards: {run_backup(source, url)}")

    with create_restore_target(1) as target:
        result = target.restore_backup(url, "--until", snapshot_time, check=False)
    report_result("the restore succeeds", result.stderr or "the restore succeeds", result.returncode == 0)
