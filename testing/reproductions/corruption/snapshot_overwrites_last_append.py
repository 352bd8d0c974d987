# Covered by: peer_provides_its_unapplied_entries_of_a_compacted_epoch
"""A leader with a corrupt block overwrites the returning peer's intact copy of an append that had two copies.

Usage: snapshot_overwrites_last_append.py [--control]. In the control, three further appends precede the kill of the peer.

Steps, with default settings:
1. Put 100 balances in one append, which is acknowledged with two copies. 2 s later, kill node 1.
2. On node 0, append a record, and trim the log to its end. The balances outlive the trim.
3. Flip one byte of their block on node 0. Start node 1, and wait until the group is paired.
4. Restart both nodes, which empties their caches, and get the balances.

Expected: each get returns 100, because node 1 returned with an intact copy.
Duration: about 25 s.
"""

import base64
import sys
import time

from storage_support import StorageCluster
from support import get_error_name, grpc, log_pb2, report_result

KEYS = [b"account-%03d" % index for index in range(100)]


def count_dumped_balances(cluster, node_id):
    result = cluster.run_command(
        "dump", "--data-dir", cluster.get_data_directory(node_id), "--group", 0, "--records", "--json"
    )
    result.check_returncode()
    return sum(base64.b64encode(key).decode() in result.stdout for key in KEYS)


with StorageCluster() as cluster:
    cluster.start_cluster(group_count=1)
    request = log_pb2.AppendRequest(group=0, min_copies=2, records=[{"key": key, "value": b"100"} for key in KEYS])
    assert cluster.call_with_retries("Append", request).copies == 2, "the append has one copy"
    for _ in range(3 if "--control" in sys.argv else 0):
        cluster.append_records(0, [{"value": b"a further append"}])
    time.sleep(2)
    cluster.stop_process("node-1")
    count_before = count_dumped_balances(cluster, 1)

    cluster.trim_log(0, cluster.append_records(0, [{"value": b"written while node 1 is down"}]))
    cluster.wait_until_files_are_stable()
    [segment_path] = [path for path in cluster.list_data_files(0) if KEYS[50] in path.read_bytes()]
    with open(segment_path, "r+b") as segment_file:
        segment_file.seek(segment_path.read_bytes().index(KEYS[50]))
        segment_file.write(b"A")
    cluster.start_node(1)
    is_paired = cluster.wait_until_paired(40)
    time.sleep(3)
    print(cluster.run_command("cluster", "status").stdout)

    for node_id in (0, 1):
        cluster.stop_process(f"node-{node_id}")
    count_after = count_dumped_balances(cluster, 1)
    for node_id in (0, 1):
        cluster.start_node(node_id)
    try:
        results = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=KEYS)).results
        outcome = f"{sum(result.record.value == b'100' for result in results)} balances"
    except grpc.RpcError as error:
        outcome = get_error_name(error)

is_kept_for_operator = not is_paired and outcome == "DATA_DAMAGED"
report_result(
    "node 1 keeps its 100 balances, and the get returns them",
    f"node 1 had {count_before} balances before its return and {count_after} after it, and the get returns {outcome}",
    count_after == 100 and (outcome == "100 balances" or is_kept_for_operator),
)
