# Covered by: missing_tables_beside_a_wal_are_rejected
"""A CAS process whose witness.redb is missing counts its directory as empty, and truncates the WAL files beside it.

Steps, on 2 nodes with 8 groups and default settings:
1. Wait until the CAS service has storage format 2, and kill process 0.
2. Delete its witness.redb, and start it. --control deletes witness-0.wal instead.

Expected: the process exits, as it does for any other missing file. Duration: about 15 s.
"""

import time

from rollback_support import IS_CONTROL
from storage_support import DiskCluster
from support import report_result, wait_until

with DiskCluster(2) as cluster:
    cluster.start_cluster(8)
    data_directory = cluster.directory / "witness-0"
    assert wait_until((data_directory / "witness-1.wal").exists, 20), "process 0 has no WAL after 20 s"
    time.sleep(2)
    cluster.stop_process("witness-0")
    (data_directory / ("witness-0.wal" if IS_CONTROL else "witness.redb")).unlink()
    cluster.start_witness(0)
    has_exited = wait_until(lambda: cluster.processes["witness-0"].poll() is not None, 6)
    is_ready = not has_exited and bool(cluster.get_witness_metrics(0)["cas_ready"])
    print(*cluster.read_log("witness-0").splitlines()[-6:], sep="\n")

report_result("process 0 exits", f"exited: {has_exited}; ready: {is_ready}", has_exited)
