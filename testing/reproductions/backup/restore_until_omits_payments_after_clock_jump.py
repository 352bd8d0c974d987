# Covered by: times_that_a_clock_jump_has_skipped_cannot_be_selected
"""After all clocks were ahead for 4 s, `restore --until` succeeds, but omits every payment since the start of that jump.

Steps:
1. Start 4 nodes and `backup run`. Send a payment each 100 ms to group 0 or 1.
2. Set the clocks of all nodes 8 hours ahead for 4 s, as a shared time source would. --control sets only those of rack A.
3. Pay for 5 s more, note the time and the number of payments, and pay for 3 s more.
4. Restore to the noted time.

Expected: the restore has the noted number of payments, or fails. Duration: about 25 s.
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

NODE_IDS = [0, 2] if IS_CONTROL else [0, 1, 2, 3]
with ProcessCluster(4) as source, LocalCluster(2, 4) as target:
    source.start_cluster(4)
    stubs, url, payment_count = create_stubs(source), source.directory / "backup", 0
    flags = ["--to", url, "--endpoints", ",".join(source.endpoints)]
    backup = start_twinlog("backup", "run", *flags, "--interval", "500ms")

    def send_payments(duration_s):
        global payment_count
        for _ in range(duration_s * 10):
            append_with_retries(stubs, create_payment(payment_count % 2))
            payment_count += 1
            time.sleep(0.1)

    try:
        send_payments(3)
        for offset_s, duration_s in (8 * 3600, 4), (0, 5):
            for node_id in NODE_IDS:
                source.set_clock_offset(f"node-{node_id}", offset_s)
            send_payments(duration_s)
        time.sleep(0.5)
        until, expected_count = get_unix_ms(), payment_count
        time.sleep(0.5)
        send_payments(3)
    finally:
        stop_process(backup)
    print(summarize_output(run_twinlog("backup", "run", *flags, "--once")))
    print(summarize_output(run_twinlog("backup", "verify", "--from", url)))
    result = run_twinlog("backup", "restore", "--from", url, "--until", until, cluster=target)
    restored_count = sum(get_balance(create_stubs(target)[0], group, b"alice") for group in range(2))
report_result(
    f"{expected_count} payments, or a rejected restore",
    f"exit status {result.returncode}, {restored_count} of {expected_count} payments: {' '.join(result.stdout.split()[:12])}",
    result.returncode != 0 or restored_count == expected_count,
)
