"""`dump --records` drops the headers, the amount, the timestamp and `expires` of the records that a recovery has lost.

Steps:
1. Kill node 1. Node 0 acknowledges a payment of 731 with a header and an expiring record, on one copy.
2. Kill node 0, start node 1, and force a recovery. With --control there is no recovery, and `export` prints the records.
3. Print the old disk as step 5 of docs/runbook.md#lost-survivor says.

Expected: the output has the fields of the records.
Duration: about 15 s.
"""

from operator_support import IS_CONTROL, OperatorCluster
from support import append_with_retries, create_payment, create_stub, report_result

with OperatorCluster(node_count=2) as cluster:
    cluster.start_cluster(group_count=1)
    stubs = [create_stub(cluster.endpoints[0])]
    append_with_retries(stubs, create_payment(0, delta=1000))
    cluster.stop_process("node-1")
    request = create_payment(0, delta=731)
    request.records[0].headers.add(key="reference", value=b"invoice-17")
    request.records.add(key=b"hold/17", value=b"open", expires=True)
    append_with_retries(stubs, request)
    if IS_CONTROL:
        result = cluster.run_command("export", "--group", 0)
    else:
        cluster.stop_process("node-0")
        cluster.start_node(1)
        cluster.wait_for_group_counts(unavailable=1)
        arguments = ["recover", "--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"]
        cluster.run_cluster_command(*arguments, uses_store=False).check_returncode()
        directory = cluster.directory / "node-0"
        result = cluster.run_command("dump", "--data-dir", directory, "--group", 0, "--records", "--json")
    result.check_returncode()
    print(result.stdout)

missing_fields = [name for name in ("headers", "delta", "timestamp", "expires") if name not in result.stdout]
report_result("no missing field", f"missing fields: {missing_fields}", not missing_fields)
