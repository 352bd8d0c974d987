# Covered by: restore_needs_a_skipped_file_until_its_groups_are_copied_again
"""Once `backup run` has skipped a corrupt last file, a restore silently lacks its payments, also after its repair.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Write a key to group 1 and run the backup. Write a second key, and run the backup again.
2. Flip one bit of the last log file, and kill nodes 0 and 1. Run the backup, which fails. --control omits that run.
3. Repair the file from a copy, verify the backup, and restore its latest snapshot.

Expected: the restored cluster has both keys. Duration: about 25 s.
"""

import time

from backup_support import create_restore_target
from command_support import run_twinlog, stop_replicas_of_group_zero
from ledger_support import LedgerCluster
from rollback_support import flip_bit
from support import IS_CONTROL, report_result

with LedgerCluster(2) as source, create_restore_target(2) as target:
    url = source.directory / "backup"
    for key in (b"first", b"second"):
        source.put_key(1, key)
        source.run_step("backup", "run", "--to", url, "--once")
        time.sleep(1)
    last_path = max(url.glob("log/0000/*.parquet"))
    contents = last_path.read_bytes()
    flip_bit(last_path, 20)
    stop_replicas_of_group_zero(source)
    if not IS_CONTROL:
        source.run_step("backup", "run", "--to", url, "--once", "--timeout", "8s", check=False)
    last_path.write_bytes(contents)
    run_twinlog("backup", "verify", "--from", url, check=True)
    target.restore_backup(url)
    keys = sorted(record.key for record in target.scan_records(1))

report_result("the keys first and second", keys, keys == [b"first", b"second"])
