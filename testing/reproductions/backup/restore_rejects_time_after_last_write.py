# Covered by: time_of_an_idle_period_selects_the_last_snapshot
"""A backup that ran through an idle period has no snapshot for that period, although its lag says that it is complete.

Steps:
1. Start `backup run` with an interval of 500 ms, and append a payment.
2. Wait 5 s, note the time, and wait 5 s more. --control then appends another payment.
3. Read the lag and stop the backup. Restore to the noted time.

Expected: the restore succeeds, with the balance 100. Duration: about 20 s.
"""

import json
import subprocess
import time

from command_support import run_json, run_twinlog, start_twinlog, summarize_output
from ledger_support import create_stubs, get_balance
from support import IS_CONTROL, LocalCluster, get_unix_ms, report_result

with LocalCluster(2, 2) as source, LocalCluster(2, 2) as target:
    url = source.directory / "backup"
    backup = start_twinlog(
        "backup", "run", "--to", url, "--interval", "500ms", "--json", cluster=source, stdout=subprocess.PIPE
    )
    try:
        run_json("append", "--group", 0, "--key", "alice", "--add", 100, cluster=source)
        time.sleep(5)
        until = get_unix_ms()
        time.sleep(5)
        if IS_CONTROL:
            run_json("append", "--group", 0, "--key", "alice", "--add", 1, cluster=source)
        time.sleep(2)
    finally:
        backup.terminate()
    status = json.loads(backup.communicate(timeout=10)[0].splitlines()[-1])
    assert status["complete_until_ms"] > until, f"the backup has status {status}, before until={until}"
    print(f"lag_s={status['lag_s']}, complete until {status['complete_until_ms'] - until} ms after the noted time")
    print("prune --before 4s:", summarize_output(run_twinlog("backup", "prune", "--from", url, "--before", "4s")))
    result = run_twinlog("backup", "restore", "--from", url, "--until", until, cluster=target)
    balance = get_balance(create_stubs(target)[0], 0, b"alice")
report_result(
    "exit status 0, balance 100",
    f"exit status {result.returncode}, balance {balance}: {result.stderr.splitlines()[-1]}",
    result.returncode == 0 and balance == 100,
)
