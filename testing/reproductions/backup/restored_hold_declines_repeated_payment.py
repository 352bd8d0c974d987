# Covered by: repeated_payment_expires_only_the_earliest_overdue_holds_that_it_needs
"""After a restore, a hold that had expired blocks the repeat of an acknowledged payment, which is declined as final.

Steps, with default settings:
1. alice has 100, and reserves 60 for 8 s. Back the cluster up.
2. The hold expires. With --control, the application voids it instead. alice then pays 100 to the shop.
3. Restore into a new cluster, and 2 s later repeat the acknowledged calls since the backup, in their order and with
   their idempotency keys, as step 6 of docs/backup.md#restore says.
4. Wait until the hold has ended, and repeat the payment again.

Expected: the shop gets 100. Duration: about 30 s.
"""

import time

from command_support import deposit_money, run_twinlog
from support import IS_CONTROL, LocalCluster, report_result

HOLD_TIMEOUT_S = 8
VOID = ["hold", "void", "order-1", "--from", "alice", "--idempotency-key", "void-1"]
PAYMENT = ["transfer", "--from", "alice", "--to", "shop", "--amount", 100, "--idempotency-key", "payment-2"]

target = LocalCluster()
target.up_arguments.append("--for-restore")
with LocalCluster() as source, target:
    backup_directory = source.directory / "backup"
    deposit_money(source, "deposit-1")
    hold_flags = ["--from", "alice", "--amount", 60, "--expires-in", f"{HOLD_TIMEOUT_S}s"]
    source.run_command("hold", "create", "order-1", *hold_flags, "--idempotency-key", "authorize-1")
    source.run_command("backup", "run", "--to", backup_directory, "--once")
    if IS_CONTROL:
        source.run_command(*VOID)
    time.sleep(HOLD_TIMEOUT_S + 1)
    source.run_command(*PAYMENT)

    target.run_command("backup", "restore", "--from", backup_directory)
    time.sleep(2)
    if IS_CONTROL:
        target.run_command(*VOID)
    results = [run_twinlog(*PAYMENT, cluster=target)]
    time.sleep(HOLD_TIMEOUT_S + 1)
    results.append(run_twinlog(*PAYMENT, cluster=target))
    alice, shop = (run_twinlog("get", key, cluster=target).stdout.strip() or "absent" for key in ("alice", "shop"))

errors = [result.stderr.strip()[-60:] for result in results]
report_result("the repeat applies, and the shop has 100", f"{errors}, alice {alice}, shop {shop}", shop == "100")
