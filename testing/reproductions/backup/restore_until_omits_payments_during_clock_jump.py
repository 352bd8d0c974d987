# Covered by: times_between_a_clock_jump_and_its_correction_cannot_be_selected
"""`restore --until` omits payments if a jump of all node clocks lasts longer than its size.

Steps:
1. Start 4 nodes and `backup run`, whose clock stays right. Send a payment each 100 ms.
2. Set the clocks of all nodes 5 s ahead, as a shared time source would. --control sets only those of rack A.
3. Pay for 3 s, and note the time, which the jump has skipped, and the number of payments.
4. Pay for 8 s more, correct the clocks, and pay for 7 s more.
5. Restore to the noted time.

Expected: the restore has the noted number of payments, or fails. Duration: about 30 s.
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

    def send_payments(duration_s, offset_s):
        global payment_count
        for node_id in NODE_IDS:
            source.set_clock_offset(f"node-{node_id}", offset_s)
        for _ in range(duration_s * 10):
            append_with_retries(stubs, create_payment(payment_count % 2))
            payment_count += 1
            time.sleep(0.1)

    try:
        send_payments(2, offset_s=0)
        send_payments(3, offset_s=5)
        time.sleep(0.3)
        until, expected_count = get_unix_ms(), payment_count
        time.sleep(0.3)
        send_payments(8, offset_s=5)
        send_payments(7, offset_s=0)
    finally:
        stop_process(backup)
    print(summarize_output(run_twinlog("backup", "run", *flags, "--once")))
    print(summarize_output(run_twinlog("backup", "verify", "--from", url)))
    result = run_twinlog("backup", "restore", "--from", url, "--until", until, cluster=target)
    restored_count = sum(get_balance(create_stubs(target)[0], group, b"alice") for group in range(2))
report_result(
    f"{expected_count} payments, or a rejected restore",
    f"exit status {result.returncode}, {restored_count} of {expected_count} payments",
    result.returncode != 0 or restored_count == expected_count,
)
