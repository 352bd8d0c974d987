# Covered by: connection_that_the_owner_does_not_take_is_closed
"""A node that restarts during a witness outage leaks the socket of each connection attempt of its peers.

Steps, on 8 nodes with 32 groups and default settings:
1. Kill the witness processes, and restart node 0. --control restarts the node first.
2. Set the node's limit of open files to 200 above its present use. That shortens the wait: the systemd unit allows 65,536.
3. Count its descriptors for up to 100 s, or until they have reached the limit.
4. Start the witness processes.

Expected: the count stays level, and all groups are paired within 60 s of step 4. Duration: about 150 s.
"""

import os
import resource
import time

from support import IS_CONTROL, ProcessCluster, report_result, wait_until

SPARE_DESCRIPTOR_COUNT = 200


def restart_node():
    cluster.stop_process("node-0")
    cluster.start_node(0)
    time.sleep(2)


def count_descriptors():
    return len(os.listdir(f"/proc/{cluster.processes['node-0'].pid}/fd"))


with ProcessCluster(8) as cluster:
    cluster.start_cluster(32)
    if IS_CONTROL:
        restart_node()
        assert cluster.wait_until_paired(30), "the groups are not paired 30 s after the restart"
    for index in range(3):
        cluster.stop_process(f"witness-{index}")
    if not IS_CONTROL:
        restart_node()
    initial_count, start_time = count_descriptors(), time.monotonic()
    limit = initial_count + SPARE_DESCRIPTOR_COUNT
    resource.prlimit(cluster.processes["node-0"].pid, resource.RLIMIT_NOFILE, (limit, limit))
    wait_until(lambda: count_descriptors() >= limit, 100)
    final_count, duration_s = count_descriptors(), time.monotonic() - start_time
    time.sleep(5)
    for index in range(3):
        cluster.start_witness(index)
    is_paired = cluster.wait_until_paired(60)
    exit_status = cluster.processes["node-0"].poll()
    lines = (cluster.directory / "node-0.log").read_text().splitlines()
    print(*[line[:260] for line in lines if "open files" in line and "rejected" not in line][-2:], sep="\n")

report_result(
    "the number of descriptors stays level, and the groups are paired after the outage",
    f"node 0 goes from {initial_count} to {final_count} descriptors in {duration_s:.0f} s; "
    f"paired within 60 s of the witness's return: {is_paired}; exit status of node 0: {exit_status}",
    is_paired and final_count < initial_count + 30,
)
