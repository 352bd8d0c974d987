# Covered by: record_has_its_payee_its_hold_and_the_origin_of_its_credit
"""`dump --records` must show the payee of a transfer and the ID of a hold, which an operator needs to repeat lost payments.

1. alice pays 731 to a merchant in another group, and reserves 412 in the hold authorization-17.
2. Kill a node, and print alice's group from its disk, as docs/backup.md#restore says.

Expected: the output names the merchant and the hold, as text or in base64. --control prints the group with `export` instead.
"""

import base64
import binascii
import json
import re
import sys

from support import LocalCluster, report_result, wait_until
from command_support import run_twinlog

HOLD_ID, PAYER_GROUP, PAYEE_GROUP, PAYEE = "authorization-17", 0, 1, "merchant/coffee-shop"


def decode_strings(output):
    """Returns output with the decoded bytes of each JSON string that is valid base64."""
    parts = [output.encode()]
    for text in re.findall(r'"([A-Za-z0-9+/]+=*)"', output):
        try:
            parts.append(base64.b64decode(text))
        except binascii.Error:
            continue
    return b"\n".join(parts)


with LocalCluster(group_count=2) as cluster:
    payer_flags = ["--from", "alice", "--group", PAYER_GROUP, "--external"]
    payee_flags = ["--to", PAYEE, "--to-group", PAYEE_GROUP, "--amount", 731]
    cluster.run_command("transfer", *payer_flags, *payee_flags, "--idempotency-key", "key-1")
    hold_flags = ["--amount", 412, "--expires-in", "7d"]
    cluster.run_command("hold", "create", HOLD_ID, *payer_flags, *hold_flags, "--idempotency-key", "key-2")
    if "--control" in sys.argv:
        output = cluster.run_command("export", "--group", PAYER_GROUP)
    else:
        cluster.inject_fault("kill", "--target", "node:0")
        arguments = [
            "dump",
            "--data-dir",
            cluster.get_process(0)["data_dir"],
            "--group",
            PAYER_GROUP,
            "--records",
            "--json",
        ]
        output = wait_until(lambda: run_twinlog(*arguments).stdout, 20)

assert b"alice" in decode_strings(output), f"the output lacks the payer: {output}"
records = [record for line in output.splitlines() for record in json.loads(line).get("records", [])]
empty_count = sum(record.get("key_base64") == record.get("value_base64") == "" for record in records)
missing_values = [value for value in (PAYEE, HOLD_ID) if value.encode() not in decode_strings(output)]
report_result(
    "the payee and the hold's ID",
    f"missing: {missing_values}; {empty_count} records have neither a key nor a value",
    not missing_values,
)
