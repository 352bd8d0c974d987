# Covered by: idle_time_during_a_backward_clock_jump_cannot_be_selected
"""`restore --until` takes a time that a jump of the clocks has withdrawn for an idle one, and includes a later payment.

Steps:
1. Start 2 nodes and `backup run`, whose clock stays right. Pay 100.
2. Set the clocks of both nodes 60 s back, as a shared time source would. Note the time 5 s later, and pay 1 after 2 s more.
3. Correct the clocks, and wait 10 s. --control then appends a record, so that the cluster is not idle.
4. Restore to the noted time.

Expected: the time is refused, or the balance is 100. Duration: about 30 s.
"""

import time

from backup_support import create_restore_target, restore_unless_refused
from command_support import run_twinlog, start_twinlog, stop_process
from ledger_support import create_stubs, get_balance
from support import IS_CONTROL, ProcessCluster, append_with_retries, create_payment, get_unix_ms, report_result

EXPECTED = "a refusal, or the balance 100"

with ProcessCluster(2) as source, create_restore_target(1) as target:

    def set_clock_offsets(offset_s):
        for node_id in range(2):
            source.set_clock_offset(f"node-{node_id}", offset_s)

    source.start_cluster(1)
    stubs, url = create_stubs(source), source.directory / "backup"
    backup = start_twinlog(
        "backup", "run", "--to", url, "--endpoints", ",".join(source.endpoints), "--interval", "500ms"
    )
    try:
        append_with_retries(stubs, create_payment(0, delta=100))
        time.sleep(3)
        set_clock_offsets(-60)
        time.sleep(5)
        until_ms = get_unix_ms()
        time.sleep(2)
        append_with_retries(stubs, create_payment(0, delta=1))
        time.sleep(2)
        set_clock_offsets(0)
        time.sleep(10)
        if IS_CONTROL:
            append_with_retries(stubs, create_payment(0, key=b"bob"))
            time.sleep(2)
    finally:
        stop_process(backup)
    print(f"until_ms={until_ms}", run_twinlog("backup", "verify", "--from", url).stdout)
    restore_unless_refused(target, url, until_ms, EXPECTED)
    balance = get_balance(target.stub, 0, b"alice")

report_result(EXPECTED, f"the restore succeeds with the balance {balance}", balance == 100)
