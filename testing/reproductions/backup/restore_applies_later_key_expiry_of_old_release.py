# Covered by: expiry_of_release_0_5_counts_only_before_a_timestamp
"""A restore applies an expiry of idempotency keys that 0.5.0 has logged after the snapshot, so a retry pays twice.

Steps, with an idempotency window of 12 s, on a cluster of $TWINLOG_0_5. With --control, the cluster runs this release:
1. Pay 100 under an idempotency key, append a record, take a backup with the cluster's binary, and trim the payment.
2. Note a time 1 s later, and check that a retry is deduplicated then.
3. Once the key has expired, append a further record, and continue the backup with this release.
4. Restore the noted time with this release, and retry the payment.

Expected: the time is refused, or the retry is deduplicated. Duration: about 35 s.
"""

import time

from backup_support import BackupCluster, create_restore_target, restore_unless_refused
from command_support import run_twinlog
from support import IS_CONTROL, TWINLOG, create_payment, find_binary, get_unix_ms, report_result

WINDOW_S = 12
SETTINGS = ["shard.maintenance_interval=500ms"]
EXPECTED = "a refusal, or a deduplicated retry and the balance 100"

with BackupCluster(settings=SETTINGS, binary=TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_5")) as source:
    url, payment = source.directory / "backup", create_payment(0, b"order", delta=100)
    source.run_command("cluster", "retention", "--idempotency-window", f"{WINDOW_S}s", "--yes")
    source.send_request("Append", payment)
    source.append_records(0, [{"value": b"retained"}])
    source.run_backup_once(url)
    source.trim_group(0, 1)
    time.sleep(1)
    until_ms = get_unix_ms()
    assert source.send_request("Append", payment).deduplicated, "the key has expired before the snapshot"
    time.sleep(WINDOW_S + 10)
    source.append_records(0, [{"value": b"last"}])
    source.migrate_cluster()
    run_twinlog("backup", "run", "--once", "--to", url, cluster=source, check=True)

    with create_restore_target(1) as target:
        restore_unless_refused(target, url, until_ms, EXPECTED)
        reply = target.send_request("Append", payment)

report_result(EXPECTED, f"deduplicated={reply.deduplicated}, and the balance {reply.balances[0]}", reply.deduplicated)
