# Covered by: restored_idempotency_key_keeps_the_rest_of_its_window
"""A restore that ends over an idempotency window after its snapshot drops the keys at once, so a retry pays twice.

Steps, with 2 nodes and 1 group. A window of 30 s stands for 7 days, and a retention of 5 s for a shorter one:
1. Alice pays 30 to Bob. Append 12 MiB, which fill segments with `storage.checkpoint_mb=4`. Back up the cluster at once,
   and stop it.
2. Wait 35 s, and restore the backup. With --control, do not wait.
3. Start the application 12 s later. It repeats the payment, which is in the snapshot.

Expected: the repeat gets its original result. Duration: about 55 s.
"""

import subprocess
import sys
import time

from support import TWINLOG, LocalCluster, append_with_retries, create_stub, log_pb2, report_result

OUTAGE_S = 0 if "--control" in sys.argv else 35
TRANSFER = log_pb2.Transfer(payer={"key": b"alice", "minimum": -(2**63)}, credits=[{"key": b"bob", "amount": 30}])


def send_payment(cluster):
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    return append_with_retries(stubs, log_pb2.AppendRequest(idempotency_key=b"order-1", transfer=TRANSFER))


target = LocalCluster(settings=["storage.checkpoint_mb=4"])
target.up_arguments.append("--for-restore")
with LocalCluster() as source, target:
    for cluster in (source, target):
        cluster.run_command("cluster", "retention", "--retention-age", "5s", "--idempotency-window", "30s", "--yes")
    url = source.directory / "backup"
    send_payment(source)
    for index in range(12):
        filler = log_pb2.AppendRequest(group=0, idempotency_key=b"%d" % index, records=[{"value": bytes(1 << 20)}])
        append_with_retries([create_stub(source.endpoints[0])], filler)
    source.run_command("backup", "run", "--to", url, "--once")
    source.inject_fault("kill", "--target", "nodes")
    time.sleep(OUTAGE_S)

    arguments = [TWINLOG, "backup", "restore", "--from", url, "--dir", target.directory]
    restore = subprocess.run(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60)
    print(restore.stdout)
    assert restore.returncode == 0, f"the restore has exited with status {restore.returncode}"
    time.sleep(12)
    reply = send_payment(target)
    report_result(
        "a deduplicated repeat",
        f"deduplicated={reply.deduplicated}, and Alice has {reply.payer_balance}",
        reply.deduplicated,
    )
