# Covered by: backup_follows_the_format_version_and_keeps_out_release_0_5
"""Release 0.5.0 restores a backup of format version 6 without an error, and drops the credits that are in transit.

Steps, with default settings:
1. Start a cluster of this release with TLS. `shop` may pay from `alice` to `bob`, whose balance it may not read.
   With --control, it may read both keys, so that its credits have the encoding of format version 5.
2. `shop` pays 10 from group 0 to group 1 until a credit has a later logical time than its debit. Take a backup.
3. Go back: start a cluster of $TWINLOG_0_5, and restore the snapshot of that debit with the same binary.

Expected: the restore is refused, or `bob` gets every debited amount. Duration: about 20 s.
"""

import subprocess
import time

from access_support import GuardedCluster
from backup_support import BackupCluster
from ledger_support import create_transfer, get_balance
from support import IS_CONTROL, append_with_retries, find_binary, log_pb2, report_result

OLD_BINARY = find_binary("TWINLOG_0_5")


def get_record(stub, group, key):
    return stub.Get(log_pb2.GetRequest(group=group, keys=[key]), timeout=10).results[0].record


with GuardedCluster(group_count=2) as source:
    url = source.directory / "backup"
    source.issue_certificate("auditor", "operator")
    source.issue_certificate("shop", grants=[("id,transfer-in,transfer-out" + ",read" * IS_CONTROL, "")])
    auditor, shop = (source.create_log_stub(name, 0) for name in ("auditor", "shop"))
    append_with_retries([auditor], create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 1000)]))
    for number in range(100):
        request = create_transfer(b"order-%d" % number, 0, b"alice", [(1, b"bob", 10)], minimum=0)
        request.credit_wait_ms = 3000
        append_with_retries([shop], request, attempt_timeout_s=5)
        debit_time = get_record(auditor, 0, b"alice").logical_time
        if get_record(auditor, 1, b"bob").logical_time > debit_time:
            break
    source.run_command("backup", "run", "--to", url, "--once")

    with BackupCluster(group_count=2, up_flags=["--for-restore"], binary=OLD_BINARY) as target:
        command = [OLD_BINARY, "backup", "restore", "--from", url, "--until", str(debit_time)]
        result = subprocess.run([*command, "--dir", target.directory], capture_output=True, text=True, timeout=120)
        print(result.stdout + result.stderr, end="")
        if result.returncode:
            report_result("a refusal that names the version", result.stderr, "version" in result.stderr)
        time.sleep(5)
        debited, credited = 1000 - get_balance(target.stub, 0, b"alice"), get_balance(target.stub, 1, b"bob")
        print(target.run_command("scan", "--all", "--summary", check=False), end="")

report_result(
    f"`bob` has {debited}",
    f"the restore has succeeded, `alice` has paid {debited}, and `bob` has {credited}",
    debited == credited,
)
