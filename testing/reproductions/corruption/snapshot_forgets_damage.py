# Covered by: snapshot_keeps_the_damage_that_was_found_during_its_state_sync
"""A replica that finds a corrupt block during its bulk catch-up must stay damaged until that block is repaired.

Node 1 is stopped, and one of its blocks becomes corrupt. After its restart it finds the block while it catches up.
The script replaces the disk of node 0 as soon as the status says that node 0 is safe to stop, and reads the record.

--control  Nothing is appended while node 1 is stopped, so there is no bulk catch-up.
"""

import sys
import time

from repair_support import RepairCluster, is_paired
from support import report_result, wait_until

IS_CONTROL = "--control" in sys.argv
CORRUPT_OFFSET = 11
SETTINGS = ["storage.checkpoint_mb=1", "storage.scrub_interval=10s"]

with RepairCluster(settings=SETTINGS) as cluster:
    cluster.append_values(range(30))
    cluster.append_filler(4)
    assert wait_until(lambda: cluster.find_record(1, CORRUPT_OFFSET), 30), "node 1 has written no segment after 30 s"
    time.sleep(2)
    stop_id = cluster.start_fault("stop", "--target", "node:1")
    assert cluster.flip_value_bit(1, CORRUPT_OFFSET), f"node 1 has no file with offset {CORRUPT_OFFSET}"
    if not IS_CONTROL:
        cluster.append_filler(16)
    # The delay stands for a large backlog: the catch-up lasts until the scrub of node 1 has run.
    delay_id = cluster.start_fault("slow_disk", "--data-files", "--target", "node:0", "--delay-ms", 700)
    start_time = time.monotonic()
    cluster.undo_fault(stop_id)
    assert wait_until(lambda: "a segment is damaged" in cluster.read_log(1), 40), (
        "node 1 does not find its corrupt block"
    )
    damaged_count = cluster.get_status()["nodes"][1]["damaged_replica_count"]
    print(f"{time.monotonic() - start_time:.1f} s: node 1 has found the block, damaged_replica_count={damaged_count}")
    cluster.undo_fault(delay_id)

    status = cluster.wait_for_status(lambda status: is_paired(status) and status["nodes"][0]["is_safe_to_stop"], 100)
    assert status, "the group is not paired after 100 s"
    is_repaired = bool(cluster.find_record(1, CORRUPT_OFFSET))
    print(
        f"{time.monotonic() - start_time:.1f} s: paired, node 0 is safe to stop, lost_records={status['lost_records']}, "
        f"node 1 has the intact record: {is_repaired}"
    )
    cluster.start_fault("wipe", "--target", "node:0")
    failure = cluster.describe_read_failure(CORRUPT_OFFSET)
    assert not failure or "DATA_LOSS" in failure or not is_repaired, f"node 1 does not take over: {failure}"
    report_result(
        f"offset {CORRUPT_OFFSET} is readable without the node that was safe to stop",
        f"the read fails with {failure}" if failure else "it is readable",
        failure is None,
    )
