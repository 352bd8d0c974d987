# Covered by: node_that_has_missed_its_removal_serves_no_consumer
"""A removed node that still runs serves Consume by its old access lists, after a withdrawal has succeeded.

1. The disk of node 3 is full, so it cannot save metadata. `access withdraw-all shop` fails, and advises to "start,
   reconnect or remove these nodes, then run this command again".
2. The operator runs `remove-node 3`, and the withdrawal again, which exits with 0.
3. `payments` appends a record. `shop` opens a Consume stream at node 3.

Expected: `shop` gets no record. Every other call at node 3 is FORWARDING_REFUSED.
--witness-cut replaces step 1 by a cut between node 3 and the witness after the removal. --control has no fault.
"""

import sys
import time

from access_support import GuardedCluster, call_method, get_result_name
from support import append_with_retries, describe_error, grpc, log_pb2, report_result

with GuardedCluster(4, 4) as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("shop", grants=[("read", "")])
    cluster.wait_until_paired()
    payments, shop = cluster.create_log_stub("payments", 0), cluster.create_log_stub("shop", 3)
    if len(sys.argv) == 1:
        cluster.inject_fault("disk_full", "--target", "node:3")
        print(cluster.try_command("cluster", "access", "withdraw-all", "shop").stderr.strip().split("\n")[-1])
    cluster.run_command("cluster", "remove-node", 3)
    if "--witness-cut" in sys.argv:
        time.sleep(1)
        cluster.inject_fault("cut", "--from", "node:3", "--to", "witness")
    cluster.run_command("cluster", "access", "withdraw-all", "shop")
    time.sleep(16)  # Over 1.5 times metadata_poll_interval.
    append_with_retries([payments], log_pb2.AppendRequest(records=[{"key": b"card/alice", "value": b"4111"}]))
    get_result, records = call_method(shop.Get, log_pb2.GetRequest(keys=[b"card/alice"])), []
    try:
        for reply in shop.Consume(log_pb2.ConsumeRequest(), timeout=5):
            records += [(record.key, record.value) for page in reply.pages for record in page.records]
    except grpc.RpcError as error:
        print(f"the stream ends with {describe_error(error)}")

report_result(
    "the withdrawn name gets no record",
    f"16 s after the withdrawal, Get is {get_result_name(get_result)}, and Consume delivers {records}",
    not records,
)
