# Covered by: temporary_file_of_a_crash_does_not_block_the_start_without_a_manifest
"""A node that has lost its manifest refuses to start if an earlier crash has left the file metadata-delta.tmp.

Steps, on 4 nodes with 400 groups and default settings:
1. Stall the flushes of node 0, and change the leader of a group of nodes 2 and 3. Node 0 starts to write a delta.
2. Kill node 0. --control lets the write end before the kill.
3. Delete its manifest, and start it.

Expected: it starts as on an empty disk, and all groups pair. Duration: about 30 s.
"""

import time

from rollback_support import IS_CONTROL
from storage_support import DiskCluster
from support import TWINLOG, report_result, wait_until

with DiskCluster(4) as cluster:
    cluster.start_cluster(400)
    data_directory = cluster.directory / "node-0"
    group = cluster.list_placements().index((2, 3))
    time.sleep(3)
    cluster.set_flush_stall("node-0", True)
    command = [
        TWINLOG,
        "cluster",
        "move-leader",
        group,
        "--to",
        3,
        "--endpoints",
        cluster.endpoints[2],
        *cluster.store_flags,
    ]
    cluster.start_process("move-leader", command, {"XDG_STATE_HOME": str(cluster.directory / "state")})
    assert wait_until((data_directory / "metadata-delta.tmp").exists, 20, 0.01), "node 0 writes no delta within 20 s"
    if IS_CONTROL:
        cluster.set_flush_stall("node-0", False)
        time.sleep(2)
    cluster.stop_process("node-0")
    cluster.set_flush_stall("node-0", False)
    (data_directory / "manifest").unlink()
    cluster.start_node(0)
    time.sleep(3)
    exit_status = cluster.processes["node-0"].poll()
    is_paired = exit_status is None and cluster.wait_until_paired(40)
    last_line = cluster.read_log("node-0").splitlines()[-1].replace(str(cluster.directory), "")

report_result(
    "node 0 starts, and all groups pair",
    f"paired: {is_paired}" + ("" if exit_status is None else f"; node 0 exits with {exit_status}: {last_line}"),
    is_paired,
)
