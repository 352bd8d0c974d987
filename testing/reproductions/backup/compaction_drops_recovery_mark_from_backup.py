# Covered by: trim_after_a_forced_recovery_offers_no_lost_time
"""A trim after a forced recovery makes the backup offer the snapshots of the lost interval.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Write to both groups, and run the backup once. Kill node 1.
2. Write `order` in group 0, and then `receipt` in group 1. Note the time.
3. Rack a loses its disks. Recover group 0, which loses `order`.
4. Trim group 0 up to the backup's cursor, which is at its end. --control omits the trim.
5. Write to both groups, run the backup again, and restore the noted time.

Expected: the restore rejects the time, because the ledger never had `receipt` without `order` then. Duration: about 30 s.
"""

import time

from backup_support import list_restorable_times
from ledger_support import LedgerCluster
from support import IS_CONTROL, get_unix_ms, report_result

KEYS = [(0, b"order"), (1, b"receipt")]

with LedgerCluster(2) as source, LedgerCluster(2, is_restore_target=True) as target:
    url = source.directory / "backup"
    for group in range(2):
        source.put_key(group, b"earlier")
    source.run_step("backup", "run", "--to", url, "--once")
    source.kill_node(1)
    for group, key in KEYS:
        source.put_key(group, key)
    time.sleep(1)
    until_ms = get_unix_ms()
    source.lose_rack_a()
    source.run_step("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss")
    source.wait_until_paired()
    if not IS_CONTROL:
        source.trim_to_end(0)
    time.sleep(4)
    for group in range(2):
        source.put_key(group, b"later")
    source.run_step("backup", "run", "--to", url, "--once")
    print(f"until_ms={until_ms}, restorable times: {list_restorable_times(url)}")
    result = target.run_step("backup", "restore", "--from", url, "--until", until_ms, check=False)
    expected = "the restore rejects a time between the last surviving write and the forced recovery"
    if result.returncode:
        assert "snapshot" in result.stderr, "the restore has failed for another reason than its time"
        report_result(expected, "the restore rejects the time", True)
    keys = [key.decode() for group, key in KEYS if target.get_key(group, key).results[0].HasField("record")]

report_result(expected, f"the restore succeeds, and has only the keys {keys} of ['order', 'receipt']", False)
