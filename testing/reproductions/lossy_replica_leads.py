"""A replica that salvaged a data file while its peer was down leads after the intact peer returns, and then overwrites it.

Usage: lossy_replica_leads.py [ACCOUNT_COUNT]. The default is 600,000. Below 250,000 it is the control, which passes.

Steps, with default settings:
1. Write ACCOUNT_COUNT balances and one expiring record, and trim them.
2. Stop the follower, and delete one data file of the leader. Wait for the salvage (5 minutes), and start the follower.
3. After 70 s, get a balance of the deleted file, and send a payment to a new account.
4. Let the follower miss a trim, so that it receives a snapshot. Stop the leader, and repeat both calls.

Expected: both calls succeed in steps 3 and 4, and the balance is 100.
Duration: about 9 minutes.
"""

import sys
import time

from support import (
    LocalCluster,
    append_with_retries,
    create_payment,
    create_stub,
    describe_error,
    get_leader,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)

ACCOUNT_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 600_000
EXPECTED_RESULTS = ["ok 100", "ok"]


def describe_call(method, request):
    try:
        reply = method(request, timeout=10)
        return "ok" + "".join(f" {result.record.value.decode()}" for result in getattr(reply, "results", []))
    except grpc.RpcError as error:
        print(" ", describe_error(error))
        return error.code().name


def probe_group(address, label):
    stub = create_stub(address)
    results = [
        describe_call(stub.Get, log_pb2.GetRequest(group=0, keys=[b"account-0001000"])),
        describe_call(stub.Append, create_payment(0, key=b"new-account")),
    ]
    print(f"{label}: {results}")
    return results


with LocalCluster() as cluster:
    stub = create_stub(cluster.endpoints[0])
    for first_account in range(0, ACCOUNT_COUNT, 1000):
        records = [
            log_pb2.NewRecord(key=b"account-%07d" % (first_account + index), value=b"100") for index in range(1000)
        ]
        stub.Append(
            log_pb2.AppendRequest(group=0, idempotency_key=b"import-%d" % first_account, records=records), timeout=10
        )
    reply = stub.Append(
        log_pb2.AppendRequest(group=0, records=[{"key": b"payment/1", "value": b"details", "expires": True}])
    )
    stub.Trim(log_pb2.TrimRequest(group=0, before_offset=reply.first_offset + 1))
    time.sleep(20)
    leader_id = stub.Get(log_pb2.GetRequest(group=0, keys=[b"x"])).header.leader_node_id
    peer_id, stub = 1 - leader_id, create_stub(cluster.endpoints[leader_id])
    probe_group(cluster.endpoints[leader_id], "before the faults")

    cluster.inject_fault("stop", "--target", f"node:{peer_id}")
    paths = [path for path in cluster.list_data_files(leader_id) if b"account-0001000" in path.read_bytes()]
    assert paths, f"no data file of node {leader_id} contains the key account-0001000"
    print(
        f"stopped node {peer_id}; deleting on node {leader_id}:", [(path.name, path.stat().st_size) for path in paths]
    )
    for path in paths:
        path.unlink()
    print(
        "salvaged within 400 s:",
        wait_until(lambda: cluster.get_metrics(leader_id).get("storage_salvages_total", 0) > 0, 400),
    )
    cluster.run_command("local", "heal")
    time.sleep(70)
    print(cluster.run_command("cluster", "status", check=False))
    first_results = probe_group(cluster.endpoints[leader_id], "70 s after the intact peer returned")

    for _ in range(300):
        request = log_pb2.AppendRequest(group=0, records=[log_pb2.NewRecord(value=b"v" * 1000)] * 1000)
        reply = append_with_retries([stub], request, attempt_timeout_s=10)
    stub.Trim(log_pb2.TrimRequest(group=0, before_offset=reply.first_offset))
    time.sleep(65)
    segment_mib = [int(cluster.get_metrics(node_id)["storage_segment_bytes"]) >> 20 for node_id in (leader_id, peer_id)]
    print(
        f"65 s after 300 MB were appended and trimmed: {segment_mib[0]} MiB of segments on the leader, {segment_mib[1]} on the peer"
    )

    cluster.inject_fault("stop", "--target", f"node:{leader_id}")
    time.sleep(3)
    probe_group(cluster.endpoints[peer_id], "on the peer, with the leader stopped")

    cluster.run_command("local", "heal")
    print(f"node {leader_id} leads again within 60 s:", wait_until(lambda: get_leader(stub) == leader_id, 60))
    cluster.inject_fault("stop", "--target", f"node:{peer_id}")
    time.sleep(2)
    reply = stub.Append(log_pb2.AppendRequest(group=0, records=[{"value": b"v"}]), timeout=10)
    stub.Trim(log_pb2.TrimRequest(group=0, before_offset=reply.first_offset + 1))
    time.sleep(40)
    cluster.run_command("local", "heal")
    cluster.wait_until_paired()
    cluster.inject_fault("stop", "--target", f"node:{leader_id}")
    time.sleep(3)
    final_results = probe_group(cluster.endpoints[peer_id], "on the peer, after it missed a trim")

report_result(
    f"get and payment {EXPECTED_RESULTS} after the peer returns, and on the peer after it misses a trim",
    f"get and payment {first_results} after the peer returns, {final_results} on the peer after it misses a trim",
    first_results == final_results == EXPECTED_RESULTS,
)
