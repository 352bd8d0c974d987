# Covered by: backup_follows_the_format_version_and_keeps_out_release_0_5
"""At format version 6, `backup run` of 0.5.0 takes an unchecked recovery mark for a checked one, and offers the lost times.

The runbook's upgrade does not restart `backup run`, and the nodes serve it after `finalize-upgrade`.

Steps, on 4 nodes with default settings. Each backup runs with $TWINLOG_0_5, and with --control with this release:
1. Pay 1 from group 0 to group 1, and take a backup.
2. Kill node 1, and cut node 0 off from rack b. Pay 100 more, and note a time 1 s after the reply.
3. Rack a loses its disks. Recover group 0 from node 1 with --skip-repair, write a key, and continue the backup.

Expected: `backup verify` of this release does not offer the noted time, whose payment the backup lacks. Duration: about 25 s.
"""

import subprocess
import time

from backup_support import list_restorable_times
from ledger_support import LedgerCluster
from support import IS_CONTROL, TWINLOG, find_binary, get_unix_ms, report_result

BACKUP_BINARY = TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_5")
BANK, SHOP = (0, b"bank"), (1, b"shop")


def run_backup_once(cluster, url):
    command = [BACKUP_BINARY, "backup", "run", "--once", "--timeout", "20s", "--to", url, "--dir", cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    if result.returncode:
        report_result("a refusal that names the release", result.stderr, "release" in result.stderr)


with LedgerCluster(2) as cluster:
    url = cluster.directory / "backup"
    cluster.send_transfer(b"order-1", BANK, SHOP, 1)
    run_backup_once(cluster, url)
    cluster.kill_node(1)
    cluster.send_transfer(b"order-2", BANK, SHOP, 100)
    time.sleep(1)
    lost_time_ms = get_unix_ms()
    time.sleep(1)
    cluster.lose_rack_a()
    cluster.run_step("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss", "--skip-repair")
    cluster.wait_until_paired()
    cluster.put_key(0, b"receipt")
    run_backup_once(cluster, url)
    times = list_restorable_times(url)

is_offered = any(start <= lost_time_ms <= end for start, end in times)
report_result(f"no snapshot at {lost_time_ms}", f"the restorable times are {times}", not is_offered)
