# Covered by: credits_and_remainders_that_a_recovered_group_rejects_have_its_generation_in_their_ids
"""After a forced recovery or a restore of its group, `twinlog transfer` prints an ID that no rejected credit has.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1:
1. Kill node 1, append a record, erase the disks of rack-a, and recover group 0. --control omits this.
2. Pay an absent account of group 1 from group 0, with --require-existing. The command prints the ID of the hold.
3. Run `credits refund` with that ID.

Expected: `credits rejected` lists the printed ID, and the refund succeeds. Duration: about 25 s.
"""

import json
import re

from command_support import summarize_output
from ledger_support import LedgerCluster
from support import IS_CONTROL, report_result

with LedgerCluster(2) as cluster:
    cluster.put_key(0, b"kept")
    if not IS_CONTROL:
        cluster.kill_node(1)
        cluster.put_key(0, b"lost")
        cluster.lose_rack_a()
        assert cluster.recover_group_0().returncode == 0, "the recovery has failed"
        cluster.wait_until_paired()
    flags = "--from bank --external --group 0 --to closed --to-group 1 --amount 30 --require-existing --wait 10s"
    output = cluster.run_step("transfer", *flags.split(), "--idempotency-key", "order-17").stdout
    printed_id = re.search(r"rejected/\S+", output)[0]
    lines = cluster.run_step("credits", "rejected", "--json").stdout.splitlines()
    listed_ids = [json.loads(line)["id"] for line in lines]
    refund = cluster.run_step("credits", "refund", printed_id, "--group", 1, "--to", "bank", check=False)
report_result(
    "the printed ID is listed, and its refund succeeds",
    f"the printed ID is {printed_id}, the listed IDs are {listed_ids}, and the refund says {summarize_output(refund)!r}",
    listed_ids == [printed_id] and refund.returncode == 0,
)
