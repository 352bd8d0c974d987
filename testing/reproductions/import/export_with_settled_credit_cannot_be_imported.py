# Covered by: export_is_imported_once_its_holds_and_credits_have_ended
"""The export of a group that has ever received a credit from another group cannot be imported.

Steps, with two groups and default settings:
1. Append 1,500 payments of 1 to Bob in group 1. Alice in group 0 pays him 100. --control pays him inside group 1.
2. Wait until no credit is pending. No hold exists. Export group 1.
3. Append that export to the empty group 1 of another cluster.

Expected: the import reproduces Bob's balance of 1,600, as docs/reference/cli.md#read-and-export says. Duration: about 10 s.
"""

import os
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, log_pb2, report_result

BOB, PAYMENT_COUNT = (1, b"bob"), 1500

with LedgerCluster(2) as source, LedgerCluster(2) as target:
    os.environ["XDG_STATE_HOME"] = str(target.directory / "state")
    for index in range(PAYMENT_COUNT // 10):
        records = [{"key": BOB[1], "add": {"delta": 1}}] * 10
        source.call_with_retries(
            "Append", log_pb2.AppendRequest(group=1, idempotency_key=b"%d" % index, records=records)
        )
    source.send_transfer(b"transfer", (int(IS_CONTROL), b"alice"), BOB, 100)
    time.sleep(2)
    assert not source.run_command("credits", "pending"), "a credit is pending after 2 s"
    export_path = source.directory / "export.jsonl"
    source.run_step("export", "--group", 1, "--output", export_path)
    result = target.run_step("append", "--group", 1, "--records-file", export_path, check=False)
    expected, got = source.get_balance(BOB), target.get_balance(BOB)

report_result(f"balance {expected}", f"balance {got}; the import exits with {result.returncode}", got == expected)
