# Covered by: forced_recovery_unlocks_a_group_only_after_the_restore
"""A cluster that was created with --for-restore answers as an empty ledger after a forced recovery.

Steps, with 2 nodes, 1 group and default settings:
1. Alice gets 100, and pays order 1. Back up the cluster. She then pays order 2, which the backup lacks.
2. Create the new cluster with --for-restore. Node 1 is down, and node 0 then loses its disk.
   Run `cluster recover --accept-data-loss`, as the status advises. With --control, both nodes only restart.
3. The application repeats both orders, which must wait for the restore.
4. Restore the backup, and repeat both orders again.

Expected: RESTORE_IN_PROGRESS in step 3, and success in step 4. Duration: about 20 s.
"""

import sys
import time

from support import LocalCluster, append_with_retries, create_stub, get_error_name, grpc, log_pb2, report_result

IS_CONTROL = "--control" in sys.argv


def create_transfer(idempotency_key, payer, payee, amount, minimum=0):
    transfer = log_pb2.Transfer(payer={"key": payer, "minimum": minimum}, credits=[{"key": payee, "amount": amount}])
    return log_pb2.AppendRequest(idempotency_key=idempotency_key, transfer=transfer)


def send_transfer(cluster, request):
    try:
        append_with_retries([create_stub(endpoint) for endpoint in cluster.endpoints], request, timeout_s=3)
    except grpc.RpcError as error:
        return get_error_name(error)
    return "success"


orders = [create_transfer(b"order-%d" % number, b"alice", b"bob", 30) for number in (1, 2)]
target = LocalCluster()
target.up_arguments.append("--for-restore")
with LocalCluster() as source, target:
    url = source.directory / "backup"
    assert send_transfer(source, create_transfer(b"deposit", b"bank", b"alice", 100, -(2**63))) == "success"
    assert send_transfer(source, orders[0]) == "success", "order 1 has failed"
    source.run_command("backup", "run", "--to", url, "--once")
    assert send_transfer(source, orders[1]) == "success", "order 2 has failed"

    target.inject_fault("kill", "--target", "node:1")
    time.sleep(3)
    target.inject_fault("kill" if IS_CONTROL else "wipe", "--target", "node:0")
    target.run_command("local", "heal")
    time.sleep(4)
    if not IS_CONTROL:
        print(target.run_command("cluster", "status", check=False))
        print(target.run_command("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss"))
    target.wait_until_paired()

    early_results = [send_transfer(target, order) for order in orders]
    print(target.run_command("backup", "restore", "--from", url))
    late_results = [send_transfer(target, order) for order in orders]
    report_result(
        "RESTORE_IN_PROGRESS for both orders before the restore, and success after it",
        f"{early_results} before the restore, and {late_results} after it",
        early_results == ["RESTORE_IN_PROGRESS"] * 2 and late_results == ["success"] * 2,
    )
