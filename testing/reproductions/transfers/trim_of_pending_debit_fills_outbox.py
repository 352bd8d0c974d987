# Covered by: trimmed_debit_delays_no_later_credit_beside_a_dead_node
"""Beside one dead node, a trim past one pending debit keeps all later credits of its channel pending until OUTBOX_FULL.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Kill node 3, the leader of group 1. During the failover, pay 1 from group 0 to group 1.
2. Trim group 0 to its end, as a consumer that has processed it would. --control omits the trim.
3. Wait until a tail protects group 1 and the credit is applied. Send 14,000 transfers of 8 credits each.

Expected: no transfer is refused, and no credit is pending 5 s later. Duration: about 40 s.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from ledger_support import LedgerCluster, create_transfer
from support import IS_CONTROL, get_error_name, grpc, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")
TRANSFER_COUNT = 14_000


def send_transfer(index):
    try:
        cluster.call_with_retries("Append", create_transfer(b"order-%d" % index, *BANK, [(*SHOP, 1)] * 8))
        return "OK"
    except grpc.RpcError as error:
        return get_error_name(error)


with LedgerCluster(2) as cluster:
    cluster.run_command("cluster", "move-leader", 1, "--to", 3, check=False)
    cluster.send_transfer(b"before", BANK, SHOP, 1)
    time.sleep(2)
    cluster.inject_fault("kill", "--target", "node:3")
    cluster.send_transfer(b"failover", BANK, SHOP, 1, credit_wait_ms=0)
    if not IS_CONTROL:
        cluster.trim_to_end(0)
    assert wait_until(lambda: cluster.get_balance(SHOP) == 2, 20), "the credit is not applied after 20 s"
    assert wait_until(lambda: cluster.put_key(1, b"%d" % time.time_ns()).tail_protected, 20), "group 1 has no tail"
    with ThreadPoolExecutor(8) as executor:
        results = collections.Counter(executor.map(send_transfer, range(TRANSFER_COUNT)))
    time.sleep(5)
    pending_count = int(sum(cluster.get_metrics(node_id).get("pending_credits", 0) for node_id in (0, 1)))
    print(cluster.run_command("cluster", "status", check=False), f"shop has {cluster.get_balance(SHOP)}")

report_result(
    f"{TRANSFER_COUNT} transfers succeed, and no credit is pending",
    f"the results are {dict(results)}, and {pending_count} credits are pending",
    results["OK"] == TRANSFER_COUNT and pending_count == 0,
)
