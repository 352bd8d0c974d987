# Covered by: idle_group_is_fenced_later_than_a_busy_one
"""In a cluster of two nodes, a pause of 400 ms fails over every idle group, whose documented timeouts are 600 and 800 ms.

Steps, on 2 nodes with 200 groups and default settings:
1. Send payments to one group that node 0 leads. The other groups are idle.
2. Pause node 1 for 400 ms. --control uses 4 nodes, where the same pause fences only the busy group.
3. After 2 s, count the idle groups whose term or subterm has changed.

Expected: no idle group is fenced or gets another leader. Duration: 15 s.
"""

import os
import signal
import time

from core_support import PaymentLoad, create_stubs, get_reply_header
from support import IS_CONTROL, ProcessCluster, log_pb2, report_result

GROUP_COUNT, PAUSE_S = 200, 0.4


def list_epochs(stub):
    headers = [get_reply_header(stub, group) for group in range(GROUP_COUNT)]
    return [(header.term, header.subterm) for header in headers]


with ProcessCluster(4 if IS_CONTROL else 2) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    stubs = create_stubs(cluster)
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    pairs = [(placement.primary_node_id, placement.secondary_node_id) for placement in placements]
    busy_group = pairs.index((0, 1))
    with PaymentLoad(stubs[:1], busy_group, 2, pause_s=0.005):
        time.sleep(6)
        old_epochs = list_epochs(stubs[0])
        process_id, start_time = cluster.processes["node-1"].pid, time.monotonic()
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        os.kill(process_id, signal.SIGCONT)
        pause_s = time.monotonic() - start_time
        assert pause_s < 0.5, f"the pause has lasted for {pause_s:.2f} s instead of {PAUSE_S} s"
        time.sleep(2)
        new_epochs = list_epochs(stubs[0])

changes = [
    (old, new) for group, (old, new) in enumerate(zip(old_epochs, new_epochs)) if group != busy_group and old != new
]
election_count = sum(old[0] != new[0] for old, new in changes)
report_result(
    "no idle group is fenced or gets another leader",
    f"{len(changes)} of {GROUP_COUNT - 1} idle groups have a new epoch, {election_count} of them a new term",
    not changes,
)
