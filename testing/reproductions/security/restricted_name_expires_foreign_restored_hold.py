# Covered by: new_hold_expires_no_overdue_hold_outside_its_prefixes
"""After a restore, a name that is confined to `loyalty/` ends an open hold on `card/`, by a request that is declined.

Steps, on clusters with TLS and default settings:
1. alice has 100 on `card/alice`, and reserves 60 as `order-1` for 6 s. Back the cluster up, and capture the hold.
2. Restore into a new cluster, once the original deadline has passed.
3. `points`, which has the grant transfer-out on `loyalty/`, asks for a hold `order-1` on its empty account.
   With --control, its hold has the ID `points-1`.
4. Repeat the capture.

Expected: the capture applies. Duration: about 15 s.
"""

import time

from access_support import call_method, get_result_name
from api_support import TlsCluster
from command_support import deposit_money, run_twinlog, summarize_output
from ledger_support import create_transfer
from support import IS_CONTROL, log_pb2_grpc, report_result

CAPTURE = ["hold", "capture", "order-1", "--from", "card/alice", "--to", "shop", "--amount", 60]
CAPTURE += ["--idempotency-key", "capture-1"]

target = TlsCluster()
target.up_arguments.append("--for-restore")
with TlsCluster() as source, target:
    target.issue_certificate("points", "client")
    target.run_command("cluster", "access", "grant", "points", "transfer-out", "--prefix", "loyalty/")
    target.run_command("cluster", "access", "grant", "points", "id", "--prefix", "")
    deposit_money(source, "deposit-1", "card/alice")
    hold_flags = ["--from", "card/alice", "--amount", 60, "--expires-in", "6s", "--idempotency-key", "authorize-1"]
    source.run_command("hold", "create", "order-1", *hold_flags)
    source.run_command("backup", "run", "--to", source.directory / "backup", "--once")
    source.run_command(*CAPTURE)
    time.sleep(7)
    target.run_command("backup", "restore", "--from", source.directory / "backup")

    stub = log_pb2_grpc.LogStub(target.create_channel(0, "points"))
    hold = {"id": b"points-1" if IS_CONTROL else b"order-1", "amount": 1, "timeout_ms": 60_000}
    outcomes = []
    for _ in range(3):
        request = create_transfer(b"points-1", 0, b"loyalty/1", minimum=0, new_hold=hold)
        outcomes.append(get_result_name(call_method(stub.Append, request)))
        time.sleep(0.1)
    result = run_twinlog(*CAPTURE, cluster=target)

report_result("the capture applies", f"points: {outcomes}, {summarize_output(result, 120)}", result.returncode == 0)
