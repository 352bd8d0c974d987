# Covered by: node_with_a_full_disk_applies_a_withdrawal
"""A node with a full disk never applies a withdrawal, although it reaches the witness, and forwards the name's payments.

1. The disk of node 2 is full. `access withdraw-all shop` fails, and says that the node applies the previous list until
   it reaches the witness store.
2. `shop` sends payments to node 2 for 35 s, which is over three times metadata_poll_interval.

Expected: they are denied by then. --control has no full disk.
"""

import sys

from access_support import GuardedCluster, call_method, get_result_name, is_error
from support import create_payment, report_result, wait_until

with GuardedCluster(4, 4) as cluster:
    cluster.issue_certificate("shop", grants=[("read,write", "shop/"), ("id", "")])
    cluster.wait_until_paired()
    if "--control" not in sys.argv:
        cluster.inject_fault("disk_full", "--target", "node:2")
    print(cluster.try_command("cluster", "access", "withdraw-all", "shop").stderr.strip().split("\n")[-1])
    stub, results = cluster.create_log_stub("shop", 2), []

    def is_payment_refused():
        results.append(call_method(stub.Append, create_payment(0, key=b"shop/till", delta=1000)))
        return is_error(results[-1])

    wait_until(is_payment_refused, 35, 1)

applied_count = sum(not is_error(result) for result in results)
report_result(
    "the last payment is refused",
    f"{applied_count} payments are applied after the withdrawal, and the last is {get_result_name(results[-1])}",
    is_error(results[-1]),
)
