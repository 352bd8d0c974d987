# Covered by: lookup_detects_a_misplaced_page_or_summary
"""One misdirected 4 KiB write in a key run of one replica passes every check, and makes balances absent.

Usage: misplaced_index_page.py [--control]. The control writes random bytes to the same page, which the node detects.

Steps, with default settings except for a scrub interval of 1 s:
1. Put 5,000 balances of 100, and cause a checkpoint with a trim of one record.
2. Stop the leader. In its key run, overwrite page 3 with page 7. Start it, and wait until it leads and has scrubbed.
3. Get every balance, and add 1 to one that is wrong.
4. Trim the log, give the intact peer an empty disk, wait until the group is paired, and get every balance from the peer.

Expected: each get returns 100 or fails.
Duration: about 45 s.
"""

import os
import shutil
import sys
import time

from storage_support import StorageCluster
from support import create_payment, get_error_name, get_leader, grpc, log_pb2, report_result, wait_until

PAGE_BYTES = 4096
KEYS = [b"account-%04d" % index for index in range(5000)]


def list_wrong_keys(cluster, keys):
    """Returns the keys for which a get succeeds with another value than 100."""
    wrong_keys = []
    for start in range(0, len(keys), 100):
        try:
            reply = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=keys[start : start + 100]))
            wrong_keys += [key for key, result in zip(keys[start:], reply.results) if result.record.value != b"100"]
        except grpc.RpcError as error:
            if get_error_name(error) != "DATA_DAMAGED":
                raise
    return wrong_keys


with StorageCluster(settings=["storage.scrub_interval=1s"]) as cluster:
    cluster.start_cluster(group_count=1)
    cluster.append_records(0, [{"value": b"first"}])
    for start in range(0, len(KEYS), 1000):
        end_offset = cluster.append_records(0, [{"key": key, "value": b"100"} for key in KEYS[start : start + 1000]])
    cluster.trim_log(0, 1)
    cluster.wait_until_files_are_stable()
    leader_id = get_leader(cluster.stubs[0])
    peer_id = 1 - leader_id

    cluster.stop_process(f"node-{leader_id}")
    run_paths = [path for path in cluster.list_data_files(leader_id) if b"account-" not in path.read_bytes()]
    with open(max(run_paths, key=os.path.getsize), "r+b") as run_file:
        page = (
            os.urandom(PAGE_BYTES)
            if "--control" in sys.argv
            else os.pread(run_file.fileno(), PAGE_BYTES, 7 * PAGE_BYTES)
        )
        os.pwrite(run_file.fileno(), page, 3 * PAGE_BYTES)
    cluster.start_node(leader_id)
    assert wait_until(lambda: get_leader(cluster.stubs[leader_id]) == leader_id, 40), (
        f"node {leader_id} does not lead again"
    )
    time.sleep(5)
    assert cluster.wait_until_paired(30), "the group is not paired after the restart"
    metrics = cluster.get_metrics(leader_id)
    print({name: value for name, value in metrics.items() if "scrub" in name or "damage" in name})

    wrong_keys = list_wrong_keys(cluster, KEYS)
    paid_key = (wrong_keys or KEYS)[0]
    balance = cluster.call_with_retries("Append", create_payment(0, key=paid_key)).balances[0]

    cluster.trim_log(0, end_offset)
    cluster.wait_until_files_are_stable()
    assert cluster.wait_until_paired(30), "the group is not paired after the trim"
    cluster.stop_process(f"node-{peer_id}")
    shutil.rmtree(cluster.get_data_directory(peer_id))
    cluster.append_records(0, [{"value": b"written while the peer is down"}])
    cluster.start_node(peer_id)
    assert cluster.wait_until_paired(60), f"node {peer_id} is not rebuilt after 60 s"
    cluster.stop_process(f"node-{leader_id}")
    lost_keys = list_wrong_keys(cluster, [key for key in KEYS if key != paid_key])

report_result(
    "0 wrong balances, 101 after adding 1, and 0 wrong balances on the rebuilt peer",
    f"{len(wrong_keys)} wrong balances, {balance} after adding 1, and {len(lost_keys)} wrong balances on the rebuilt peer",
    not wrong_keys and balance == 101 and not lost_keys,
)
