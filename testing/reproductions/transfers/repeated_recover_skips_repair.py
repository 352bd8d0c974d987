# Covered by: recovery_fails_until_its_repair_succeeds_and_a_repeated_one_resumes_that
"""If `cluster recover` is interrupted after its last group is recovered, the documented rerun does not repair the credits.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b. Alice in group 0 pays Bob in group 1. Rack a loses its disks, and so the debit.
2. Run `cluster recover --all-unavailable --keep-node 1 --accept-data-loss`, and interrupt it once the group has its leader.
   --control does not interrupt it.
3. Run the same command again, as docs/reference/operations.md says for an interrupted run.

After the payments without rack b, all groups but group 0 catch up.

Expected: the trial balance is 0 after the rerun. Duration: about 25 s.
"""

import subprocess

from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, report_result

ALICE, BOB = (0, b"alice"), (1, b"bob")
ARGUMENTS = ["cluster", "recover", "--all-unavailable", "--keep-node", 1, "--accept-data-loss"]

with LedgerCluster(2) as cluster:
    with stop_rack_b(cluster):
        cluster.send_transfer(b"lost", ALICE, BOB, 100)
        assert cluster.get_balance(BOB) == 100, "the credit is not applied"
    cluster.lose_rack_a()
    with subprocess.Popen(cluster.create_command(*ARGUMENTS), stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            if line.startswith("recovered") and not IS_CONTROL:
                process.terminate()
    assert (process.returncode == 0) == IS_CONTROL, f"the first run has exited with status {process.returncode}"
    cluster.wait_until_paired()
    result = cluster.run_step(*ARGUMENTS, check=False)
    trial_balance = cluster.get_trial_balance()

report_result(
    "trial balance 0",
    f"trial balance {trial_balance}; the rerun exits with {result.returncode}: {result.stderr}",
    trial_balance == 0,
)
