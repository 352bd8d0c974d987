# Covered by: trim_frees_the_entries_that_a_failed_peer_has_and_keeps_the_later_ones
"""While its peer is down, a trim frees nothing of a group's log, not even the entries that the peer has.

Steps, on 4 nodes without transfers. Group 0 is on nodes 0 and 1:
1. Append 60 MiB to group 0 with two copies.
2. Kill node 1, and append one small record. --control keeps node 1 running.
3. Trim the group to its end.

Expected: node 0 stores less than 10 MiB within 30 s. Duration: about 40 s.
"""

import os
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, log_pb2, report_result, wait_until

MAX_STORED_MIB = 10


def measure_stored_mib():
    return sum(path.stat().st_size for path in cluster.list_data_files(0) if path.exists()) >> 20


with LedgerCluster(2, ["storage.checkpoint_mb=1"]) as cluster:
    for _ in range(60):
        cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, records=[{"value": os.urandom(1 << 20)}]))
    assert wait_until(lambda: measure_stored_mib() > 50, 10), "the records are in no data file"
    if not IS_CONTROL:
        cluster.inject_fault("kill", "--target", "node:1")
    time.sleep(2)
    cluster.put_key(0, b"small")
    time.sleep(2)
    cluster.trim_to_end(0)
    wait_until(lambda: measure_stored_mib() < MAX_STORED_MIB, 30, 1)
    stored_mib = measure_stored_mib()

report_result(
    f"less than {MAX_STORED_MIB} MiB in data files", f"{stored_mib} MiB in data files", stored_mib < MAX_STORED_MIB
)
