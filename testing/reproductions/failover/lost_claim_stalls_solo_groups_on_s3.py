# Covered by: solo_groups_of_the_losers_do_not_wait_for_a_long_claim
"""With an S3 witness, the losing rack of a cut stops its solo groups for over 8 s, although the winner cannot take those.

Steps, on 6 nodes with 12 groups, MinIO and default settings:
1. Make a transfer from each group to the next. --control makes plain payments, so that each tail stays in its survivor's rack.
2. Kill node 0 and node 3, one in each rack. Their groups continue on one copy, with a tail in the other rack.
3. Cut the racks, while a client that reaches both sends payments to the leader of each solo group.

Expected: no solo group stalls for over 4 s. Duration: about 40 s. Needs minio.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from ledger_support import create_transfer
from storage_support import DiskCluster
from support import IS_CONTROL, create_payment, grpc, report_result

GROUP_COUNT, DEAD_NODE_IDS, LOAD_DURATION_S, MAX_STALL_S = 12, {0, 3}, 20, 4


def measure_stall(stub, group):
    """Sends payments for LOAD_DURATION_S, and returns the longest time without an acknowledgement in seconds."""
    times = [time.monotonic()]
    while time.monotonic() < times[0] + LOAD_DURATION_S:
        try:
            stub.Append(create_payment(group), timeout=1)
            times.append(time.monotonic())
        except grpc.RpcError:
            pass
        time.sleep(0.05)
    return round(max(end - start for start, end in itertools.pairwise([*times, time.monotonic()])), 1)


with DiskCluster(6) as cluster:
    cluster.start_minio()
    cluster.start_cluster(GROUP_COUNT, has_cas_service=False)
    survivor_ids = {
        group: (set(pair) - DEAD_NODE_IDS).pop()
        for group, pair in enumerate(cluster.list_placements())
        if len(set(pair) & DEAD_NODE_IDS) == 1
    }
    for group in range(GROUP_COUNT):
        transfer = create_transfer(b"deposit", group, b"bank", [((group + 1) % GROUP_COUNT, b"bob", 100)])
        cluster.call_with_retries("Append", create_payment(group) if IS_CONTROL else transfer)
    time.sleep(3)
    for node_id in DEAD_NODE_IDS:
        cluster.stop_process(f"node-{node_id}")
        time.sleep(3)
    for group, node_id in survivor_ids.items():
        cluster.call_with_retries("Append", create_payment(group), node_ids=[node_id])
    with ThreadPoolExecutor(GROUP_COUNT) as executor:
        stubs = [cluster.stubs[node_id] for node_id in survivor_ids.values()]
        results = executor.map(measure_stall, stubs, survivor_ids)
        time.sleep(3)
        cluster.set_rack_cut(True)
        stalls_s = dict(zip(survivor_ids, results))
    cluster.print_log_lines("rack_claim")

report_result(
    f"no solo group stalls for over {MAX_STALL_S} s",
    f"the stalls in seconds by group are {stalls_s}",
    max(stalls_s.values()) <= MAX_STALL_S,
)
