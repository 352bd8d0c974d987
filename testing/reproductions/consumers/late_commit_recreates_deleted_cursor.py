# Covered by: cursor_change_without_a_version_is_refused_after_a_pause_beyond_its_timeout
"""A late commit of a stopped consumer recreates its deleted holding cursor, which then blocks every trim.

Steps, on 4 nodes with 1 group and default settings:
1. Append 100 records. A consumer commits the holding cursor `archive` through a node without a replica of the group.
2. Pause that node. The consumer's next commit there times out after 1 s, and it stops. --control omits that commit.
3. Run `twinlog cursor delete archive --holding`, which succeeds. Resume the node.
4. Trim the group to its end.

Expected: no cursor exists, and the trim succeeds. Duration: about 10 s.
"""

import queue
import sys
import time

from support import (
    LocalCluster,
    append_with_retries,
    create_payment,
    create_stub,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
)

with LocalCluster(node_count=4) as cluster:
    cluster.wait_until_paired()
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    placement = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups[0]
    leader_stub = stubs[placement.primary_node_id]
    relay_id = min(set(range(4)) - {placement.primary_node_id, placement.secondary_node_id})
    for _ in range(100):
        append_with_retries([leader_stub], create_payment(0))
    requests = queue.Queue()
    replies = stubs[relay_id].Batch(iter(requests.get, None))

    def send_commit(offset):
        commit = log_pb2.CommitCursorRequest(group=0, name="archive", offset=offset, holding=True)
        requests.put(log_pb2.BatchRequest(calls=[log_pb2.Call(id=offset, timeout_ms=1000, commit_cursor=commit)]))

    send_commit(10)
    assert next(replies).replies[0].commit_cursor.offset == 10, "the first commit has failed"
    cluster.inject_fault("pause", "--target", f"node:{relay_id}")
    if "--control" not in sys.argv:
        send_commit(20)
    time.sleep(2)
    requests.put(None)
    print(cluster.run_command("cursor", "delete", "archive", "--holding"), end="")
    assert not leader_stub.ListCursors(log_pb2.ListCursorsRequest(group=0), timeout=5).cursors, (
        "the cursor still exists"
    )
    cluster.run_command("local", "heal")
    time.sleep(3)
    cursors = leader_stub.ListCursors(log_pb2.ListCursorsRequest(group=0), timeout=5).cursors
    try:
        leader_stub.Trim(log_pb2.TrimRequest(group=0, before_offset=100), timeout=5)
        trim_result = "succeeds"
    except grpc.RpcError as error:
        trim_result = f"fails with {get_error_name(error)}"

report_result(
    "no cursor exists, and the trim succeeds",
    f"the cursors are {[(cursor.name, cursor.offset) for cursor in cursors]}, and the trim {trim_result}",
    not cursors and trim_result == "succeeds",
)
