# Covered by: small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart
"""`restore --until` omits payments after a jump of 2 s beside a running backup, if the idle group has rebooted earlier.

Steps, on 2 nodes with 1 group, and `backup run` with a correct clock:
1. Pay for 3 s. Reboot both nodes with correct clocks and 3 s of downtime. --control omits the reboot.
2. Leave the group idle for 20 s. Set the clocks of both nodes 2 s ahead.
3. Pay for 6 s, and note the time. Pay for 6 s, correct the clocks, and pay for 5 s. Restore to the noted time.

Expected: the restore has the noted payments, or is rejected (docs/reference/backup.md#failures). Duration: about 55 s.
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
    time.sleep(2)
    if not IS_CONTROL:
        for node_id in (0, 1):
            source.stop_process(f"node-{node_id}", delete_marker=True)
        time.sleep(3)
        start_nodes()
    time.sleep(20)
    set_node_clocks(2)
    time.sleep(3)
    expected_count += send_payments(6)
    time.sleep(0.3)
    until_ms = get_unix_ms()
    time.sleep(0.3)
    send_payments(6)
    set_node_clocks(0)
    send_payments(5)
    source.stop_process("backup")
    result = target.restore_backup(url, "--until", until_ms, check=False)
    print(summarize_output(result, 400))
    restored_count = None if result.returncode else get_balance(target.stub, 0, b"alice")

report_result(
    f"{expected_count} payments, or a rejected restore",
    f"exit status {result.returncode}, {restored_count} of {expected_count} payments",
    restored_count == expected_count or "It can restore any time" in result.stderr,
)
