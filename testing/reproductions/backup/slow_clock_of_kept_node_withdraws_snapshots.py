# Covered by: generation_of_a_recovery_ignores_the_unconfirmed_clock_of_the_kept_node
"""If the kept node has rebooted with a clock that is behind, `cluster recover` makes the backup withdraw earlier snapshots.

Steps, on 4 nodes. The clocks of the command, of `backup run` and of the other nodes are right:
1. Run the backup. Write, note the time, kill the follower, write to the tail, and run the backup again.
2. Lose the rack of the survivor. Reboot the follower with a clock that is about 8 s behind. With --control, its clock is right.
3. Recover the group on the follower. Correct its clock, start the lost nodes on empty disks, write, and run the backup.
4. Restore the noted time.

Expected: "earlier snapshots keep" the lost records, so the restore succeeds. Duration: about 30 s.
"""

import time

from backup_support import create_restore_target, list_restorable_times
from operator_support import PaymentCluster
from support import IS_CONTROL, get_leader, get_unix_ms, report_result


def run_backup(cluster, url):
    result = cluster.run_command("backup", "run", "--to", url, "--once")
    assert result.returncode == 0, result.stderr
    return list_restorable_times(url)


with PaymentCluster(4) as source:
    source.start_cluster(1)
    url = source.directory / "backup"
    run_backup(source, url)
    time.sleep(3)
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
    offset_s = 0 if IS_CONTROL else (snapshot_time - get_unix_ms()) // 1000 - 6
    source.stop_process(f"node-{follower_id}", delete_marker=True)
    source.set_clock_offset(f"node-{follower_id}", offset_s)
    source.start_node(follower_id)
    time.sleep(5)
    flags = ["--group", 0, "--keep-node", follower_id, "--accept-data-loss"]
    flags += [part for node_id in lost_node_ids for part in ("--stopped-node", node_id)]
    result = source.run_command("cluster", "recover", *flags)
    assert result.returncode == 0, result.stderr
    print(f"at {get_unix_ms()}: {result.stdout}")
    source.set_clock_offset(f"node-{follower_id}", 0)
    for node_id in lost_node_ids:
        source.start_node(node_id)
    assert source.wait_until_paired(30) and source.send_payment(0)
    print(f"restorable before the loss: {times}, afterwards: {run_backup(source, url)}")

    with create_restore_target(1) as target:
        result = target.restore_backup(url, "--until", snapshot_time, check=False)
    report_result("the restore succeeds", result.stderr or "the restore succeeds", result.returncode == 0)
