# Covered by: small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart
"""A short reboot of a solo leader withdraws all later snapshots if the clock of `backup run` is 2 s slow.

Steps, on 2 nodes with 1 group and correct clocks. No clock jumps:
1. Start `backup run` with a clock that is 2 s slow throughout. Pay for 3 s. Kill node 1, and pay for 7 s.
2. Kill node 0, and delete both restart markers, as a new container does. Start both 0.5 s later. --control waits 4 s.
3. Pay for 6 s, and note the time. Pay for 6 s. Restore to the noted time.

Expected: the restore succeeds. Duration: about 35 s.
"""

import time

from backup_support import create_restore_target
from command_support import summarize_output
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


with MixedCluster(2) as source, create_restore_target(1) as target:
    source.start_cluster(1)
    stubs, url = source.create_stubs(), source.directory / "backup"
    (source.directory / "backup.clock").touch()
    source.set_clock_offset("backup", -2)
    flags = ["--to", url, "--interval", "1s", "--endpoints", ",".join(source.endpoints)]
    source.start_process("backup", [TWINLOG, "backup", "run", *flags])
    send_payments(3)
    source.stop_process("node-1", delete_marker=True)
    send_payments(7)
    source.stop_process("node-0", delete_marker=True)
    time.sleep(4 if IS_CONTROL else 0.5)
    start_nodes()
    send_payments(6)
    until_ms = get_unix_ms()
    send_payments(6)
    source.stop_process("backup")
    result = target.restore_backup(url, "--until", until_ms, check=False)

got = f"exit status {result.returncode}: {summarize_output(result, 400)}"
report_result("exit status 0", got, result.returncode == 0)
