# Covered by: restore_rejects_a_cluster_that_has_declined_a_request
"""The target of a restore declines the retry of a paid transfer, and the restore then brings that transfer back.

Steps, with default settings:
1. Alice has 100, and pays 60 with `min_copies = 2`. Back up the cluster.
2. Create a new cluster without `--for-restore`. --control creates it with that flag.
3. The client repeats the payment at the new cluster. Restore the backup there, and repeat the payment again.

Expected: the first repeat is not declined, or the restore refuses a cluster that has declined a payment.
--forbid-decline accepts only the former. Duration: about 15 s.
"""

import sys

from rollback_support import IS_CONTROL, FaultCluster
from support import (
    append_with_retries,
    create_payment,
    create_stub,
    decode_error,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
)

PAYMENT = log_pb2.AppendRequest(
    group=0,
    idempotency_key=b"order-1",
    min_copies=2,
    transfer={"payer": {"key": b"alice"}, "credits": [{"group": 0, "key": b"shop", "amount": 60}]},
)
IS_DECLINE_FORBIDDEN = "--forbid-decline" in sys.argv


def send_payment(cluster, timeout_s):
    try:
        reply = append_with_retries([create_stub(cluster.endpoints[0])], PAYMENT, timeout_s)
        return f"paid, payer_balance={reply.payer_balance}"
    except grpc.RpcError as error:
        return f"{get_error_name(error)}, logged={decode_error(error).logged}"


with FaultCluster() as source, FaultCluster() as target:
    backup_path = source.directory / "backup"
    source.start_led_by_node_0()
    append_with_retries([create_stub(source.endpoints[0])], create_payment(0, delta=100))
    assert send_payment(source, 30) == "paid, payer_balance=40", "the payment has failed"
    result = source.run_command("backup", "run", "--to", backup_path, "--once")
    assert result.returncode == 0, result.stderr

    target.start_cluster(1, ["--for-restore"] if IS_CONTROL else [])
    answer_before = send_payment(target, 2)
    result = target.run_command("backup", "restore", "--from", backup_path)
    print(result.stdout, result.stderr, sep="", end="")
    assert not (IS_CONTROL and result.returncode), "the restore has failed"
    answer_after = send_payment(target, 5)

report_result(
    "no OVERDRAFT for the paid transfer" + ("" if IS_DECLINE_FORBIDDEN else ", or a refusal of the restore"),
    f"before the restore: {answer_before}; the restore exits with {result.returncode}; after it: {answer_after}",
    not answer_before.startswith("OVERDRAFT") or (result.returncode != 0 and not IS_DECLINE_FORBIDDEN),
)
