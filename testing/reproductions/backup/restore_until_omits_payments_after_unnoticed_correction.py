# Covered by: times_before_a_correction_in_steps_or_during_downtime_cannot_be_selected
"""`restore --until` omits payments if a jump of all node clocks is corrected while the nodes are down, or in small steps.

Steps:
1. Start 4 nodes and `backup run`, whose clock stays right. Send a payment each 100 ms.
2. Set the clocks of all nodes 6 s ahead, as a shared time source would.
3. Pay for 3 s, note the time and the number of payments, and pay for 8 s more.
4. Kill the nodes, correct the clocks, and start the nodes 3 s later. With --steps the nodes keep running, and the
   correction has three steps of 2 s. With --control they keep running, and it has one step.
5. Pay for 8 s more, complete the backup, and restore to the noted time.

Expected: the restore has the noted number of payments, or fails. Duration: about 35 s.
"""

import sys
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

NODE_IDS = range(4)
with ProcessCluster(4) as source, LocalCluster(2, 4) as target:
    source.start_cluster(4)
    stubs, url, payment_count = create_stubs(source), source.directory / "backup", 0
    flags = ["--to", url, "--endpoints", ",".join(source.endpoints)]
    backup = start_twinlog("backup", "run", *flags, "--interval", "500ms")

    def set_clock_offsets(offset_s):
        for node_id in NODE_IDS:
            source.set_clock_offset(f"node-{node_id}", offset_s)

    def send_payments(duration_s, offset_s):
        global payment_count
        set_clock_offsets(offset_s)
        for _ in range(duration_s * 10):
            append_with_retries(stubs, create_payment(payment_count % 2))
            payment_count += 1
            time.sleep(0.1)

    try:
        send_payments(2, offset_s=0)
        send_payments(3, offset_s=6)
        time.sleep(0.3)
        until, expected_count = get_unix_ms(), payment_count
        time.sleep(0.3)
        send_payments(8, offset_s=6)
        if "--steps" in sys.argv and not IS_CONTROL:
            send_payments(3, offset_s=4)
            send_payments(3, offset_s=2)
        elif not IS_CONTROL:
            for node_id in NODE_IDS:
                source.stop_process(f"node-{node_id}")
            set_clock_offsets(0)
            time.sleep(3)
            for node_id in NODE_IDS:
                source.start_node(node_id)
        send_payments(8, offset_s=0)
    finally:
        stop_process(backup)
    print(summarize_output(run_twinlog("backup", "run", *flags, "--once", check=True)))
    print(summarize_output(run_twinlog("backup", "verify", "--from", url)))
    result = run_twinlog("backup", "restore", "--from", url, "--until", until, cluster=target)
    restored_count = sum(get_balance(create_stubs(target)[0], group, b"alice") for group in range(2))
report_result(
    f"{expected_count} payments, or a rejected restore",
    f"exit status {result.returncode}, {restored_count} of {expected_count} payments",
    result.returncode != 0 or restored_count == expected_count,
)
