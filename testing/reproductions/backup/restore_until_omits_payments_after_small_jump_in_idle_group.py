# Covered by: small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart
"""`restore --until` omits payments after all node clocks have jumped by 2 s in an idle moment, although a backup contradicts that.

Steps:
1. Start 4 nodes with 1 group, and `backup run --interval 500ms`, whose clock stays right. Send a payment each 100 ms.
2. Set the clocks of all nodes 2 s ahead, and send no payment for 4 s. --control pays without that pause.
3. Pay for 7 s, and note the time and the number of payments.
4. Pay for 8 s more, correct the clocks, and pay for 7 s more.
5. Restore to the noted time.

Expected: the restore has the noted number of payments, or fails (docs/reference/backup.md#failures). Duration: about 45 s.
"""

import time

from command_support import run_twinlog, start_twinlog, stop_process, summarize_output
from ledger_support import create_stubs, get_balance
from support import (
    IS_CONTROL,
    LocalCluster,
    ProcessCluster,
    append_with_retries,
    create_payment,
    get_unix_ms,
    report_result,
)

NODE_IDS = [0, 1, 2, 3]
with ProcessCluster(4) as source, LocalCluster(2, 1) as target:
    source.start_cluster(1)
    stubs, url, payment_count = create_stubs(source), source.directory / "backup", 0
    flags = ["--to", url, "--endpoints", ",".join(source.endpoints)]
    backup = start_twinlog("backup", "run", *flags, "--interval", "500ms")

    def send_payments(duration_s, offset_s):
        global payment_count
        for node_id in NODE_IDS:
            source.set_clock_offset(f"node-{node_id}", offset_s)
        for _ in range(duration_s * 10):
            append_with_retries(stubs, create_payment(0))
            payment_count += 1
            time.sleep(0.1)

    try:
        send_payments(6, offset_s=0)
        send_payments(0, offset_s=2)
        time.sleep(0 if IS_CONTROL else 4)
        send_payments(7, offset_s=2)
        time.sleep(0.3)
        until, expected_count = get_unix_ms(), payment_count
        time.sleep(0.3)
        send_payments(8, offset_s=2)
        send_payments(7, offset_s=0)
    finally:
        stop_process(backup)
    print(summarize_output(run_twinlog("backup", "run", *flags, "--once")))
    print(summarize_output(run_twinlog("backup", "verify", "--from", url)))
    result = run_twinlog("backup", "restore", "--from", url, "--until", until, cluster=target)
    restored_count = get_balance(create_stubs(target)[0], 0, b"alice")
report_result(
    f"{expected_count} payments, or a rejected restore",
    f"exit status {result.returncode}, {restored_count} of {expected_count} payments",
    result.returncode != 0 or restored_count == expected_count,
)
