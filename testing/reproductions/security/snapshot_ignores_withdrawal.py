# Covered by: snapshot_fails_only_if_the_grant_on_its_prefix_is_withdrawn_after_its_scans
"""A snapshot succeeds with a wrong trial balance if its caller loses `read` on its prefix while it runs.

Steps, on 2 nodes with TLS, 8 groups and default settings:
1. The operator `auditor` may read `eur/` and `usd/`. Four threads send transfers between `eur/` accounts.
2. Kill node 0, so that a snapshot's seals wait for a second copy, and start the auditor's `scan --all --prefix eur/`.
3. After 2 s, withdraw its `read` on `eur/`, and start node 0. --control withdraws `usd/` instead. Repeat up to 3 times.

Expected: each command fails, or prints a total of 0. Duration: about 30 s.
"""

import json
import os
import random
import subprocess
import threading
import time

from access_support import GuardedCluster, call_method
from support import IS_CONTROL, TWINLOG, log_pb2, report_result

GROUP_COUNT, WITHDRAWN_PREFIX = 8, "usd/" if IS_CONTROL else "eur/"


def send_transfers():
    while not stop_event.is_set():
        credit = {"group": random.randrange(GROUP_COUNT), "key": b"eur/shop", "amount": 1}
        transfer = {"payer": {"key": b"eur/bank", "minimum": -(10**9)}, "credits": [credit]}
        group = random.randrange(GROUP_COUNT)
        call_method(stub.Append, log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), transfer=transfer))


def start_snapshot():
    directory = cluster.directory / "tls"
    flags = ["--endpoints", cluster.endpoints[1], "--tls-ca", directory / "ca.pem"]
    flags += ["--tls-cert", directory / "auditor.pem", "--tls-key", directory / "auditor-key.pem"]
    command = [TWINLOG, "scan", "--all", "--prefix", "eur/", "--summary", "--json", "--timeout", "40s", *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


with GuardedCluster(group_count=GROUP_COUNT) as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("auditor", "operator", [("read", "eur/"), ("read", "usd/")])
    stub, stop_event, totals = cluster.create_log_stub("payments", 1), threading.Event(), []
    threads = [threading.Thread(target=send_transfers) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        while len(totals) < 3 and not any(totals):
            cluster.inject_fault("kill", "--target", "node:0")
            time.sleep(1)
            process = start_snapshot()
            time.sleep(2)
            # The command fails for the dead node, after node 1 has applied the change.
            cluster.try_command("cluster", "access", "withdraw", "auditor", "read", "--prefix", WITHDRAWN_PREFIX)
            cluster.run_command("local", "heal")
            output = process.communicate(timeout=90)[0]
            print(f"exit status {process.returncode}: {output}")
            totals.append(json.loads(output)["total"] if process.returncode == 0 else None)
            cluster.wait_until_paired()
            cluster.run_command("cluster", "access", "grant", "auditor", "read", "--prefix", WITHDRAWN_PREFIX)
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()

report_result("each snapshot fails or has a total of 0", f"the totals are {totals}", not any(totals))
