# Covered by: corrupt_or_unreadable_wal_page_costs_no_entry
"""A WAL record that is corrupt on both replicas takes all later records out of the group, although they are intact.

Steps:
1. Append 100 records, and kill both nodes.
2. Flip one bit of record 20 in each WAL. With --control, corrupt every copy of record 20 on node 0, and of record 40 on node 1.
3. Start both nodes, force a recovery unless the group pairs by itself, and get the key of the last record.
"""

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from rollback_support import flip_bit
from support import log_pb2, report_result, wait_until

RECORD_COUNT = 100
corrupt_record = wal_support.flip_bit_of_copies if IS_CONTROL else flip_bit

with Cluster() as cluster:
    cluster.start_cluster(1)
    for offset in range(RECORD_COUNT):
        record = {"key": b"key-%d" % offset, "value": b"<value-%04d>" % offset}
        assert cluster.append_records([record]).first_offset == offset
    assert cluster.wait_until_paired(30), "the group is not paired"
    for node_id in (0, 1):
        cluster.stop_process(f"node-{node_id}")
    for node_id, offset in enumerate((20, 40 if IS_CONTROL else 20)):
        corrupt_record(*wal_support.find_bytes(cluster.directory / f"node-{node_id}", b"<value-%04d>" % offset))
        cluster.start_node(node_id)
    if not cluster.wait_until_paired(12):
        arguments = ["--group", 0, "--keep-node", 1, "--accept-data-loss"]
        assert wait_until(lambda: cluster.run_command("cluster", "recover", *arguments).returncode == 0, 30)
    reply = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=[record["key"]]))
value = reply.results[0].record.value
report_result(f"the value {record['value']}", f"{value}, end_offset {reply.end_offset}", value == record["value"])
