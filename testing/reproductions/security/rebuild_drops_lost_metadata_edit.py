# Covered by: lost_withdrawal_outlasts_an_unrelated_grant_after_the_rebuild
"""After `rebuild-store`, an unrelated grant to the same name makes a withdrawn grant permanent again.

Steps, on 2 nodes with TLS and default settings:
1. Grant `points` the right to read `loyalty/`. Kill node 1, and withdraw that grant. Node 0 denies the name.
2. Kill node 0, and empty the store. Start node 1, and run `rebuild-store`.
3. Grant `points` the right to credit `bonus/`. --control does this after step 4.
4. Start node 0, which has cached the withdrawal.

With --lost-grant, step 1 first grants only `other/`, and its lost edit is the grant of `loyalty/`.

Expected: both nodes deny the read of `loyalty/1`, or with --lost-grant allow it. Duration: about 40 s.
"""

import json
import sys
import time

from access_support import call_method, is_denied
from api_support import TlsCluster
from command_support import run_printed_command
from support import IS_CONTROL, log_pb2, log_pb2_grpc, report_result, wait_until

IS_DENIAL_EXPECTED = "--lost-grant" not in sys.argv
INITIAL_PREFIX, LOST_EDIT = ("loyalty/", "withdraw") if IS_DENIAL_EXPECTED else ("other/", "grant")


def is_read_denied(node_id):
    stub = log_pb2_grpc.LogStub(cluster.create_channel(node_id, "points"))
    result = call_method(stub.Get, log_pb2.GetRequest(group=0, keys=[b"loyalty/1"]))
    assert is_denied(result) or isinstance(result, log_pb2.GetReply), f"node {node_id} answers {result}"
    return is_denied(result)


def inject_fault(kind, target):
    return json.loads(cluster.inject_fault(kind, "--target", target, "--json"))["id"]


def grant_credit():
    run_printed_command(cluster, "cluster", "access", "grant", "points", "credit", "--prefix", "bonus/")


with TlsCluster() as cluster:
    cluster.issue_certificate("points", "client")
    cluster.run_command("cluster", "access", "grant", "points", "read", "--prefix", INITIAL_PREFIX)
    assert is_read_denied(0) != IS_DENIAL_EXPECTED, f"node 0 has not applied the grant of {INITIAL_PREFIX}"
    node_1_fault_id = inject_fault("kill", "node:1")
    run_printed_command(cluster, "cluster", "access", LOST_EDIT, "points", "read", "--prefix", "loyalty/")
    assert is_read_denied(0) == IS_DENIAL_EXPECTED, f"node 0 has not applied `access {LOST_EDIT}`"
    inject_fault("kill", "node:0")
    for fault_id in (inject_fault("wipe", "witness"), node_1_fault_id):
        cluster.run_command("local", "heal", "--id", fault_id)
    time.sleep(3)
    run_printed_command(cluster, "cluster", "rebuild-store", "--timeout", "3s")
    if not IS_CONTROL:
        grant_credit()
    cluster.run_command("local", "heal")
    time.sleep(3)
    run_printed_command(cluster, "cluster", "rebuild-store")
    cluster.run_command("cluster", "status", "--wait-paired", "60s")
    if IS_CONTROL:
        grant_credit()
    wait_until(lambda: is_read_denied(0) == is_read_denied(1) == IS_DENIAL_EXPECTED, 20, 1)
    outdated_ids = [node_id for node_id in range(2) if is_read_denied(node_id) != IS_DENIAL_EXPECTED]
    run_printed_command(cluster, "cluster", "access", "list")

report_result(f"each node applies `access {LOST_EDIT}`", f"the nodes {outdated_ids} do not", not outdated_ids)
