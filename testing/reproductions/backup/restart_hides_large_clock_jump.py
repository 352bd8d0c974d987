# Covered by: allowance_of_a_restart_hides_no_jump_from_the_copier
"""`restore --until` omits payments after a jump of 30 s beside a running backup, if a solo leader restarts with it.

Steps, on 2 nodes with 1 group, and `backup run` with a correct clock:
1. Pay for 3 s. Kill node 1, and pay for 7 s.
2. Stop node 0 with SIGTERM. Set the clocks of both nodes 30 s ahead, and start both 2 s later. No node reboots.
   --control sets the clocks after the restart.
3. Pay for 8 s, and note the time. Pay for 9 s. Restore to the noted time.

Expected: the restore has the noted payments, or is rejected (docs/reference/backup.md#failures). Duration: about 40 s.
"""

import time

from backup_support import create_restore_target
from command_support import summarize_output
from ledger_support import get_balance
from support import IS_CONTROL, TWINLOG, append_with_retries, create_payment, get_unix_ms, report_result
from upgrade_support import MixedCluster


def send_payments(duration_s):
    """Returns the number of acknowledged payments."""
    deadline, sent_count = time.monotonic() + duration_s, 0
    while time.monotonic() < deadline:
        append_with_retries(stubs, create_payment(0))
        sent_count += 1
        time.sleep(0.1)
    return sent_count


def start_nodes():
    for node_id in (1, 0):
        source.start_node(node_id)
    assert source.wait_until_paired(30), "the group is not paired after 30 s"


def set_node_clocks(offset_s):
    for node_id in (0, 1):
        source.set_clock_offset(f"node-{node_id}", offset_s)


with MixedCluster(2) as source, create_restore_target(1) as target:
    source.start_cluster(1)
    stubs, url = source.create_stubs(), source.directory / "backup"
    flags = ["--to", url, "--interval", "1s", "--endpoints", ",".join(source.endpoints)]
    source.start_process("backup", [TWINLOG, "backup", "run", *flags])
    expected_count = send_payments(3)
    source.stop_process("node-1")
    expected_count += send_payments(7)
    source.terminate_process("node-0")
    set_node_clocks(0 if IS_CONTROL else 30)
    time.sleep(2)
    start_nodes()
    if IS_CONTROL:
        expected_count += send_payments(2)
        set_node_clocks(30)
    expected_count += send_payments(8)
    time.sleep(0.3)
    until_ms = get_unix_ms()
    time.sleep(0.3)
    send_payments(9)
    source.stop_process("backup")
    result = target.restore_backup(url, "--until", until_ms, check=False)
    print(summarize_output(result, 400))
    restored_count = None if result.returncode else get_balance(target.stub, 0, b"alice")

report_result(
    f"{expected_count} payments, or a rejected restore",
    f"exit status {result.returncode}, {restored_count} of {expected_count} payments",
    restored_count == expected_count or "It can restore any time" in result.stderr,
)
