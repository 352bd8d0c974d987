# Covered by: restore_ends_after_the_pending_credits_of_its_snapshot_have_arrived
"""The documented repeat of the payments after a restore declines those that have spent a credit from another group.

Steps:
1. Make deposits from seven groups to accounts in group 0, and spend each once it has arrived.
2. Restore a snapshot that has the first deposit of each group in transit, and lacks the later payments.
3. Follow step 6 of docs/backup.md: repeat those at once, in their original order, and each until none of its credits
   is pending. --control also waits for the funds of each purchase.

Expected: each repeated payment is applied. Duration: about 25 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from backup_support import BackupCluster, CallError, create_restore_target
from support import IS_CONTROL, log_pb2, report_result, wait_until

GROUP_COUNT, LATER_DEPOSIT_COUNT = 8, 7


def create_transfer(idempotency_key, payer_group, payer, payee):
    transfer = log_pb2.Transfer(payer=payer, credits=[log_pb2.Credit(group=0, key=payee, amount=50)])
    return log_pb2.AppendRequest(group=payer_group, idempotency_key=idempotency_key, transfer=transfer)


def create_deposit(group, account):
    return create_transfer(b"deposit/" + account, group, log_pb2.Payer(key=b"bank", minimum=-(10**6)), account)


def create_purchase(account):
    return create_transfer(b"purchase/" + account, 0, log_pb2.Payer(key=account), b"shop")


def wait_for_funds(cluster, request):
    """Waits until the payer of a purchase has got its deposit."""
    get_request = log_pb2.GetRequest(group=0, keys=[request.transfer.payer.key])
    if request.group == 0:
        assert wait_until(lambda: cluster.send_request("Get", get_request).results[0].record.value, 20, 0.005)


def has_pending_credit(reply):
    return log_pb2.CREDIT_STATE_PENDING in reply.credit_states


def is_declined(cluster, request):
    try:
        assert wait_until(lambda: not has_pending_credit(cluster.send_request("Append", request)), 20, 0.005)
        return False
    except CallError as error:
        assert error.name == "OVERDRAFT", error
        return True


with BackupCluster(group_count=GROUP_COUNT) as source, create_restore_target(GROUP_COUNT, node_count=4) as target:
    url, groups = source.directory / "backup", range(1, GROUP_COUNT)
    # The credits then follow all these debits. Every snapshot of a busy cluster has such credits.
    source.inject_fault("slow_disk", "--target", "nodes", "--delay-ms", 100)
    first_deposits = [create_deposit(group, b"early/%d" % group) for group in groups]
    with ThreadPoolExecutor(GROUP_COUNT) as executor:
        list(executor.map(lambda request: source.send_request("Append", request), first_deposits))
    source.run_command("local", "heal")
    snapshot_time = max(source.read_records(group, 0)[0].logical_time for group in groups)
    later_requests = [create_purchase(b"early/%d" % group) for group in groups]
    for index in range(LATER_DEPOSIT_COUNT):
        account = b"late/%d" % index
        later_requests += [create_deposit(groups[index % len(groups)], account), create_purchase(account)]
    for later_request in later_requests:
        wait_for_funds(source, later_request)
        assert not is_declined(source, later_request), f"the source has declined {later_request.idempotency_key}"
    source.run_backup_once(url)

    target.wait_until_paired()
    target.inject_fault("slow_disk", "--target", "nodes", "--delay-ms", 100)
    target.restore_backup(url, "--until", snapshot_time)
    for later_request in later_requests:
        if IS_CONTROL:
            wait_for_funds(target, later_request)
        is_declined(target, later_request)
    time.sleep(2)
    declined_keys = [request.idempotency_key for request in later_requests if is_declined(target, request)]
    early_count = sum(b"early/" in key for key in declined_keys)
    report_result(
        "each repeated payment is applied",
        f"OVERDRAFT is bound to {early_count} of {len(groups)} purchases after a credit in the snapshot, and to "
        f"{len(declined_keys) - early_count} of {LATER_DEPOSIT_COUNT} after a repeated deposit",
        not declined_keys,
    )
