# Covered by: idle_times_before_a_lead_can_be_selected
"""A jump of all clocks by 5 s makes `restore --until` reject all times since the previous run of the backup.

Steps, with 4 nodes and 2 groups:
1. Run `backup run --once`. Pay in group 0 for 5 s, note the time, and pay for 10 s more. Group 1 is idle.
2. Set the clocks of all nodes 5 s ahead, pay once in group 1, and correct the clocks. --control pays in group 0.
3. Pay once more in each group, wait until the real time has passed the jump, and run the backup again.
4. Restore to the noted time, which precedes the jump by 10 s.

Expected: the restore has the 50 payments of the noted time. Duration: about 30 s.
"""

import time

from command_support import run_twinlog, summarize_output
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

with ProcessCluster(4) as source, LocalCluster(2, 2) as target:
    source.start_cluster(2)
    stubs, url = create_stubs(source), source.directory / "backup"
    backup_arguments = ["backup", "run", "--once", "--to", url, "--endpoints", ",".join(source.endpoints)]

    def send_payments(group, payment_count):
        for _ in range(payment_count):
            append_with_retries(stubs, create_payment(group))
            time.sleep(0.1)

    def set_clock_offsets(offset_s):
        for node_id in range(4):
            source.set_clock_offset(f"node-{node_id}", offset_s)
        time.sleep(1)

    send_payments(1, 1)
    run_twinlog(*backup_arguments).check_returncode()
    send_payments(0, 50)
    until = get_unix_ms()
    time.sleep(0.2)
    send_payments(0, 100)
    set_clock_offsets(5)
    send_payments(0 if IS_CONTROL else 1, 1)
    set_clock_offsets(0)
    for group in range(2):
        send_payments(group, 1)
    time.sleep(5)
    run_twinlog(*backup_arguments).check_returncode()
    print(summarize_output(run_twinlog("backup", "verify", "--from", url)))
    result = run_twinlog("backup", "restore", "--from", url, "--until", until, cluster=target)
    got = result.stderr if result.returncode else f"{get_balance(create_stubs(target)[0], 0, b'alice')} payments"
report_result("50 payments", got, got == "50 payments")
