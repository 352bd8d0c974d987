"""A ledger transfer stops between its credit and its completion. Every group is then exported, and imported into a new cluster.

`recover` must not credit the transfer again. The groups were trimmed before the export, except with --control.
$TWINLOG_LEDGER is the example's binary (default: twinlog-ledger beside $TWINLOG).
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from clients_support import get_end_offset
from support import TWINLOG, LocalCluster, report_result, wait_until

LEDGER = os.environ.get("TWINLOG_LEDGER") or Path(TWINLOG).with_name("twinlog-ledger")
GROUPS = range(2)


def start_ledger(cluster, *arguments):
    return subprocess.Popen(
        [LEDGER, "--endpoints", ",".join(cluster.endpoints), *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def run_ledger(cluster, *arguments):
    return start_ledger(cluster, *arguments).communicate(timeout=60)[0].splitlines()[0]


def find_group(cluster, account):
    return json.loads(cluster.run_command("locate", "--json", f"account/{account}"))["group"]


with LocalCluster(group_count=len(GROUPS)) as cluster, LocalCluster(group_count=len(GROUPS)) as new_cluster:
    cluster.wait_until_paired()
    new_cluster.wait_until_paired()
    payee = next(
        f"shop-{index}" for index in range(99) if find_group(cluster, f"shop-{index}") != find_group(cluster, "alice")
    )
    assert (
        run_ledger(cluster, "transfer", "--id", "deposit-1", "--from", "external", "--to", "alice", "--amount", 100)
        == "completed"
    )

    # The delay lets the script kill the client while its credit is on the way, and before it sends the completion.
    cluster.inject_fault("slow_disk", "--target", "nodes", "--delay-ms", 400)
    transfer = start_ledger(cluster, "transfer", "--id", "order-17", "--from", "alice", "--to", payee, "--amount", 30)
    try:
        assert wait_until(lambda: run_ledger(cluster, "balance", "alice") == "70", 20, 0.01), "alice is not debited"
        time.sleep(0.1)
    finally:
        transfer.kill()
        transfer.wait()
    cluster.run_command("local", "heal")
    assert wait_until(lambda: run_ledger(cluster, "balance", payee) == "30", 10), (
        "the client was killed before its credit"
    )
    assert "order-17" in cluster.run_command("scan", "--prefix", "pending/"), (
        "the client was killed after its completion"
    )
    print("before the export:", run_ledger(cluster, "audit"))

    for group in GROUPS:
        if "--control" not in sys.argv:
            cluster.run_command("trim", "--group", group, "--before", get_end_offset(cluster, group))
        path = cluster.directory / f"group-{group}.jsonl"
        cluster.run_command("export", "--group", group, "--output", path)
        new_cluster.run_command("append", "--group", group, "--records-file", path)
    print("recover:", run_ledger(new_cluster, "recover"))
    balances = [run_ledger(new_cluster, "balance", account) for account in ("alice", payee)]
    audit = run_ledger(new_cluster, "audit")

report_result(
    "balances ['70', '30'] and a total of 0", f"balances {balances}; audit: {audit}", balances == ["70", "30"]
)
