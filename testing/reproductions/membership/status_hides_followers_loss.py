# Covered by: replaced_peer_that_returns_refills_both_replicas_before_its_removal
"""The status must not show a group as paired without lost records while its follower still lacks a record.

Node 1 is down, a block of node 0 is corrupt, and the group moves to node 3 with that lost range. Node 1 returns, and
node 0 restores the record from it. The script replaces the disk of node 0 as soon as the status lists no lost record,
the replica of node 1 is removed, and node 0 is safe to stop.

--control  Waits 6 s before it replaces the disk.
"""

import sys
import time

from repair_support import RepairCluster, is_paired
from support import report_result, wait_until

IS_CONTROL = "--control" in sys.argv
CORRUPT_OFFSET = 10
ATTEMPT_COUNT = 4


def is_restored(status):
    nodes = status["nodes"]
    has_no_replica = nodes[1]["is_reachable"] and nodes[1]["replica_count"] == 0
    return is_paired(status) and not status["lost_records"] and nodes[0]["is_safe_to_stop"] and has_no_replica


def run_attempt(return_delay_s):
    """Returns the failure of the final read, or None."""
    with RepairCluster(node_count=4, settings=["storage.checkpoint_mb=1", "storage.scrub_interval=1s"]) as cluster:
        replica_counts = [node["replica_count"] for node in cluster.get_status()["nodes"]]
        assert replica_counts == [1, 1, 0, 0], f"group 0 is not on nodes 0 and 1: replica_counts={replica_counts}"
        cluster.append_values(range(30))
        cluster.append_filler(4)
        assert wait_until(lambda: cluster.find_record(0, CORRUPT_OFFSET), 30), (
            "node 0 has written no segment after 30 s"
        )
        time.sleep(2)
        kill_id = cluster.start_fault("kill", "--target", "node:1")
        assert cluster.flip_value_bit(0, CORRUPT_OFFSET), f"node 0 has no file with offset {CORRUPT_OFFSET}"
        cluster.run_command("cluster", "move-group", 0, "--to", 3)
        status = cluster.wait_for_status(lambda status: is_paired(status) and status["lost_records"], 60)
        assert status, "the group is not paired with a lost range after 60 s"

        time.sleep(return_delay_s)
        cluster.undo_fault(kill_id)
        assert cluster.wait_for_status(is_restored, 60), "the record is not restored after 60 s"
        time.sleep(6 if IS_CONTROL else 0)
        print(
            f"paired, no lost records, node 0 is safe to stop; node 3 has the record: {bool(cluster.find_record(3, CORRUPT_OFFSET))}"
        )
        cluster.start_fault("wipe", "--target", "node:0")
        failure = cluster.describe_read_failure(CORRUPT_OFFSET)
        assert not failure or "UNAVAILABLE" not in failure, f"node 3 does not take over: {failure}"
        if failure and wait_until(lambda: not cluster.describe_read_failure(CORRUPT_OFFSET), 10):
            return None
        return failure


failure = next(filter(None, (run_attempt(0.5 * attempt) for attempt in range(ATTEMPT_COUNT))), None)
report_result(
    f"offset {CORRUPT_OFFSET} is readable without the node that was safe to stop",
    f"the read fails with {failure}" if failure else "it is readable",
    failure is None,
)
