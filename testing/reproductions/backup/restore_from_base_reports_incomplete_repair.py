# Covered by: trim_that_the_state_of_a_base_has_is_not_repeated
"""A restore from a base fails its repair of credits because of a trim that long precedes the loss.

Steps, on 4 nodes. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Trim group 1 to its end, as retention does with a quiet group. Start the backup, which takes a base of it.
2. Stop rack b.
   Alice in group 0 pays Bob in group 1. Rack a loses its disks. Recover group 0 with --skip-repair.
3. Run the backup. `credits repair` then succeeds in this cluster.
4. Restore the backup into a new cluster.

After the payments without rack b, all groups but group 0 catch up.

Expected: exit status 0, and a trial balance of 0. Duration: about 35 s. --control also runs the backup before the trim,
so that it needs no base.
"""

import sys
import time

from ledger_support import stop_rack_b
from restore_support import create_run
from support import log_pb2, report_result

IS_CONTROL = "--control" in sys.argv


def run_checked(run, command):
    run.run_step(command).check_returncode()


def append_record(run, group):
    assert run.send_request("Append", log_pb2.AppendRequest(group=group, records=[{"value": b"event"}]), 20)


with create_run(4, 1, group_count=2) as source, create_run(2, 2, group_count=2) as target:
    single_run = f"backup run --once --to {source.url}"
    append_record(source, 1)
    if IS_CONTROL:
        run_checked(source, single_run)
    run_checked(source, "trim --group 1 --before 1")
    time.sleep(6)
    run_checked(source, single_run)
    for _ in range(2):
        append_record(source, 0)
        time.sleep(1)

    with stop_rack_b(source.cluster):
        accounts = "--from alice --group 0 --external --to bob --to-group 1"
        result = source.run_step(f"transfer {accounts} --amount 100 --idempotency-key lost --wait 20s --timeout 30s")
        assert "applied" in result.stdout, "the credit is not applied"
    source.cluster.inject_fault("wipe", "--target", "rack-a")
    source.cluster.run_command("local", "heal")
    time.sleep(4)
    run_checked(source, "cluster recover --group 0 --keep-node 1 --accept-data-loss --skip-repair")
    source.cluster.wait_until_paired()
    run_checked(source, single_run)
    assert "1 credits were reversed" in source.run_step("credits repair").stdout, "the original has reversed no credit"

    exit_status = target.run_step(f"backup restore --from {source.url}").returncode
    trial_balance = int(target.run_step("scan --all --summary").stdout.split("=")[-1])

got = f"exit status {exit_status} and trial balance {trial_balance}"
report_result("exit status 0 and trial balance 0", got, (exit_status, trial_balance) == (0, 0))
