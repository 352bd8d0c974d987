# Covered by: restored_hold_keeps_its_remaining_time
"""After a restore, the repeat of an acknowledged capture must apply anew, as step 6 of docs/backup.md#restore says.

1. alice reserves 60 for 8 s. Back the cluster up. The merchant captures the hold in time.
2. Restore into a new cluster after the hold's deadline, and repeat the capture with its idempotency key.

Expected: the merchant gets 60. --control reserves for a day.
"""

import sys
import time

from support import LocalCluster, report_result
from command_support import deposit_money, run_twinlog

HOLD_TIMEOUT_S = 8
CAPTURE = [
    "hold",
    "capture",
    "order-1",
    "--from",
    "alice",
    "--to",
    "shop",
    "--amount",
    60,
    "--idempotency-key",
    "capture-1",
]

with LocalCluster() as source, LocalCluster() as target:
    backup_directory = source.directory / "backup"
    deposit_money(source, "deposit-1")
    timeout = "1d" if "--control" in sys.argv else f"{HOLD_TIMEOUT_S}s"
    hold_flags = ["--from", "alice", "--amount", 60, "--expires-in", timeout, "--idempotency-key", "authorize-1"]
    source.run_command("hold", "create", "order-1", *hold_flags)
    source.run_command("backup", "run", "--to", backup_directory, "--once")
    source.run_command(*CAPTURE)
    time.sleep(HOLD_TIMEOUT_S)
    target.run_command("backup", "restore", "--from", backup_directory)
    result = run_twinlog(*CAPTURE, cluster=target)
    balance = run_twinlog("get", "shop", cluster=target).stdout.strip() or "absent"

report_result(
    "the repeat applies, and the merchant has 60",
    f"exit status {result.returncode}, {result.stderr[-16:]!r}, the merchant's balance is {balance}",
    balance == "60",
)
