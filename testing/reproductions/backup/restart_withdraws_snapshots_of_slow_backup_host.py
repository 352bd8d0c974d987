# Covered by: small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart
"""The restart of a solo leader withdraws all later snapshots if the clock of `backup run` is 1 to 2.5 s slow.

Steps, on 2 nodes with default settings and correct clocks, and a payment every 100 ms. No clock jumps:
1. Start `backup run` with a clock that is 2 s slow throughout. --control gives it the correct time.
2. Kill node 1. Stop node 0 with SIGTERM, and start it 2 s later. Start node 1, and wait until the group is paired.
3. Note a time 5 s later. Stop the backup after another 5 s, and restore to the noted time.

Expected: the restore succeeds. Duration: about 35 s.
"""

import time

from backup_support import create_restore_target
from command_support import summarize_output
from support import IS_CONTROL, TWINLOG, append_with_retries, create_payment, get_unix_ms, report_result
from upgrade_support import MixedCluster


def send_payments(duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        append_with_retries(stubs, create_payment(0))
        time.sleep(0.1)


with MixedCluster(2) as source, create_restore_target(1) as target:
    source.start_cluster(1)
    stubs, url = source.create_stubs(), source.directory / "backup"
    (source.directory / "backup.clock").touch()
    source.set_clock_offset("backup", 0 if IS_CONTROL else -2)
    flags = ["--to", url, "--interval", "1s", "--endpoints", ",".join(source.endpoints)]
    source.start_process("backup", [TWINLOG, "backup", "run", *flags])
    send_payments(4)
    source.stop_process("node-1")
    send_payments(2)
    source.terminate_process("node-0")
    time.sleep(2)
    source.start_node(0)
    send_payments(3)
    source.start_node(1)
    assert source.wait_until_paired(30), "the group is not paired after 30 s"
    send_payments(5)
    until_ms = get_unix_ms()
    send_payments(5)
    source.stop_process("backup")
    result = target.restore_backup(url, "--until", until_ms, check=False)

got = f"exit status {result.returncode}: {summarize_output(result, 400)}"
report_result("exit status 0", got, result.returncode == 0)
