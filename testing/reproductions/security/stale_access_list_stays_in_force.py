# Covered by: node_that_returns_without_the_witness_never_applies_a_withdrawn_grant
"""A node that is cut off from the witness applies a withdrawn grant without a time limit, although its peers know better.

Steps, on 4 nodes with TLS and default settings:
1. Grant `points` the right to credit `loyalty/`.
2. Kill node 2, and withdraw the grant. The command names that node.
3. Start node 2 without its link to the witness. --control keeps that link. Wait for up to 45 s.
4. `points` credits an account through node 2.

Expected: the credit is not applied. Duration: about 55 s.
"""

import json

from access_support import call_method, is_error
from api_support import TlsCluster
from command_support import run_printed_command
from support import IS_CONTROL, create_payment, log_pb2_grpc, report_result, wait_until


def is_credit_applied(node_id):
    stub = log_pb2_grpc.LogStub(cluster.create_channel(node_id, "points"))
    return not is_error(call_method(stub.Append, create_payment(0, key=b"loyalty/1")))


with TlsCluster(node_count=4) as cluster:
    cluster.issue_certificate("points", "client")
    cluster.run_command("cluster", "access", "grant", "points", "credit", "--prefix", "loyalty/")
    cluster.run_command("cluster", "access", "grant", "points", "id", "--prefix", "")
    assert is_credit_applied(2), "node 2 does not apply the granted credit"
    if not IS_CONTROL:
        cluster.inject_fault("cut", "--from", "node:2", "--to", "witness")
    fault_id = json.loads(cluster.inject_fault("kill", "--target", "node:2", "--json"))["id"]
    run_printed_command(cluster, "cluster", "access", "withdraw", "points", "credit", "--prefix", "loyalty/")
    assert not is_credit_applied(0), "node 0 has not applied the withdrawal"
    cluster.run_command("local", "heal", "--id", fault_id)
    wait_until(lambda: is_credit_applied(2), 5)
    is_withdrawn = wait_until(lambda: not is_credit_applied(2), 45, 3)

report_result(
    "node 2 refuses the credit within 45 s",
    "node 2 refuses the credit" if is_withdrawn else "45 s after its start, node 2 still gets the credit applied",
    is_withdrawn,
)
