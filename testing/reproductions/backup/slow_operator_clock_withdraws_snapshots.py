# Covered by: generation_of_a_recovery_is_the_time_of_the_nodes_and_not_of_the_command
"""If the clock of the machine that runs `cluster recover` is behind, the backup withdraws snapshots from before the loss.

Steps, on 4 nodes whose clocks are right, as is that of `backup run`:
1. Run the backup. Write, note the time, kill the follower, write to the tail, and run the backup again.
2. Erase the survivor and its holder. Recover the group from the follower, with a command whose clock is behind by the
   time since the noted write. With --control, its clock is right. Write, and run the backup again.
3. Restore the noted time.

Expected: "earlier snapshots keep" the lost records, so the restore succeeds. Duration: about 25 s.
"""

import os
import struct
import time

from backup_support import create_restore_target, list_restorable_times
from command_support import run_twinlog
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
    for node_id in [follower_id, *lost_node_ids]:
        source.start_node(node_id)
    time.sleep(3)
    offset_s = 0 if IS_CONTROL else (snapshot_time - get_unix_ms()) // 1000 - 1
    (offset_path := source.directory / "operator.clock").write_bytes(struct.pack("q", offset_s))
    environment = {"LD_PRELOAD": os.fspath(source.library_path), "CLOCK_OFFSET_FILE": os.fspath(offset_path)}
    flags = ["--group", 0, "--keep-node", follower_id, "--accept-data-loss", "--endpoints", ",".join(source.endpoints)]
    print(f"the clock of the command has an offset of {offset_s} s")
    run_twinlog("cluster", "recover", *flags, check=True, environment=environment)
    assert source.wait_until_paired(30) and source.send_payment(0)
    print(f"restorable before the loss: {times}, afterwards: {run_backup(source, url)}")

    with create_restore_target(1) as target:
        result = target.restore_backup(url, "--until", snapshot_time, check=False)
    report_result("the restore succeeds", result.stderr or "the restore succeeds", result.returncode == 0)
