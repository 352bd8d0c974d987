# Covered by: source_of_a_fill_is_needed_until_the_fill_is_durable
"""The only intact copy of a record must not be deleted before the leader has stored that record durably.

Node 1 is down, a block of node 0 is corrupt, and the group moves to node 3 with that lost range. Node 1 returns with
slow reads under a write load, and node 0 restores the record from it. Node 0 gets SIGKILL as soon as node 1 has removed
its replica, and restarts. No disk is lost.

--control  Waits 4 s before the SIGKILL.
"""

import os
import signal
import sys
import threading
import time

from repair_support import RepairCluster, is_paired
from support import grpc, report_result, wait_until

IS_CONTROL = "--control" in sys.argv
CORRUPT_OFFSET = 10
READ_DELAYS_MS = [210, 140, 190, 440, 110, 225][: 3 if IS_CONTROL else None]


def append_until_stopped(cluster, stop_event):
    for _ in range(1000):
        try:
            cluster.append_records([{"key": b"filler", "value": bytes(128 << 10)}])
        except grpc.RpcError:
            pass
        if stop_event.wait(0.02):
            return


def run_attempt(read_delay_ms):
    """Returns the failure of the final read, or None."""
    with RepairCluster(node_count=4, settings=["storage.checkpoint_mb=1", "storage.scrub_interval=1s"]) as cluster:
        cluster.append_values(range(30))
        cluster.append_filler(4)
        assert wait_until(lambda: cluster.find_record(1, CORRUPT_OFFSET), 30), (
            "node 1 has written no segment after 30 s"
        )
        time.sleep(1)
        kill_id = cluster.start_fault("kill", "--target", "node:1")
        assert cluster.flip_value_bit(0, CORRUPT_OFFSET), f"node 0 has no file with offset {CORRUPT_OFFSET}"
        cluster.run_command("cluster", "move-group", 0, "--to", 3)
        status = cluster.wait_for_status(lambda status: is_paired(status) and status["lost_records"], 60)
        assert status, "the group is not paired with a lost range after 60 s"

        leader_pid, stop_event = cluster.get_process(0)["pid"], threading.Event()
        load_thread = threading.Thread(target=append_until_stopped, args=(cluster, stop_event), daemon=True)
        load_thread.start()
        # Node 1 asks for its removal every 500 ms. The delay lets the fill end just before such a query.
        cluster.start_fault("slow_disk", "--data-files", "--target", "node:1", "--delay-ms", read_delay_ms)
        cluster.undo_fault(kill_id)
        status = cluster.wait_for_status(
            lambda status: status["nodes"][1]["is_reachable"] and not status["nodes"][1]["replica_count"], 60
        )
        stop_event.set()
        assert status, "node 1 still has its replica after 60 s"
        time.sleep(4 if IS_CONTROL else 0)
        os.kill(leader_pid, signal.SIGKILL)
        load_thread.join()
        time.sleep(0.5)
        cluster.run_command("local", "heal")
        assert cluster.wait_for_status(is_paired, 60), "the group is not paired 60 s after the restart"
        wait_until(lambda: not cluster.describe_read_failure(CORRUPT_OFFSET), 15)
        print(f"read_delay_ms={read_delay_ms}: lost_records={cluster.get_status()['lost_records']}")
        return cluster.describe_read_failure(CORRUPT_OFFSET)


failure = next(filter(None, map(run_attempt, READ_DELAYS_MS)), None)
report_result(
    f"offset {CORRUPT_OFFSET}, which node 1 had intact, is readable",
    f"the read fails with {failure}" if failure else "it is readable",
    failure is None,
)
