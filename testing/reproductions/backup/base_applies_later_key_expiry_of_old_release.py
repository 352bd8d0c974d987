# Covered by: trimmed_base_below_version_6_has_the_time_of_its_copy
"""A base of a single run has an expiry of keys that 0.5.0 has logged after the snapshot, so a retry pays twice.

Steps, with an idempotency window of 12 s, on a cluster of $TWINLOG_0_5:
1. Pay 100 under an idempotency key, append a record, take a backup with 0.5.0, trim the payment, and continue the backup.
2. Note a time 1 s later, and check that a retry is deduplicated then.
3. Once the key has expired, run `backup run --once` of this release, with a base due. With --control, no base is due.
4. Restore the noted time with this release, and retry the payment.

Expected: the time is refused, or the retry is deduplicated. Duration: about 35 s.
"""

import time

from backup_support import BackupCluster, create_restore_target, restore_unless_refused
from command_support import run_twinlog
from support import IS_CONTROL, create_payment, find_binary, get_unix_ms, report_result

WINDOW_S, GROUP_COUNT = 12, 64
SETTINGS = ["shard.maintenance_interval=500ms"]
EXPECTED = "a refusal, or a deduplicated retry and the balance 100"

with BackupCluster(2, GROUP_COUNT, SETTINGS, binary=find_binary("TWINLOG_0_5")) as source:
    url, payment = source.directory / "backup", create_payment(0, b"order", delta=100)
    source.run_command("cluster", "retention", "--idempotency-window", f"{WINDOW_S}s", "--yes")
    source.send_request("Append", payment)
    source.append_records(0, [{"value": b"retained"}])
    source.run_backup_once(url)
    time.sleep(2)
    source.trim_group(0, 1)
    source.run_backup_once(url)
    time.sleep(1)
    until_ms = get_unix_ms()
    assert source.send_request("Append", payment).deduplicated, "the key has expired before the snapshot"
    time.sleep(WINDOW_S + 10)
    flags = [] if IS_CONTROL else ["--base-interval", "1s"]
    source.migrate_cluster()
    run_twinlog("backup", "run", "--once", "--to", url, *flags, cluster=source, check=True)

    with create_restore_target(GROUP_COUNT) as target:
        restore_unless_refused(target, url, until_ms, EXPECTED)
        reply = target.send_request("Append", payment)

report_result(EXPECTED, f"deduplicated={reply.deduplicated}, and the balance {reply.balances[0]}", reply.deduplicated)
