# Covered by: cursor_that_a_forced_recovery_has_lost_stops_its_consumer
"""A forced recovery that loses the first commit of a cursor gives its consumer no GENERATION_MISMATCH.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1:
1. Append a record. --control also commits the cursor now. Kill node 1.
2. Append a second record. The consumer `billing` processes both, and commits its cursor.
3. Rack a loses its disks. Recover group 0, and append another record at the reused offset.
4. Start the consumer again from its cursor.

Expected: GENERATION_MISMATCH, because the group was recovered after the cursor's last commit. Duration: about 25 s.
"""

from ledger_support import LedgerCluster
from support import IS_CONTROL, get_error_name, grpc, log_pb2, report_result


def commit_cursor(offset):
    cluster.call_with_retries("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=offset))


def consume_first_records():
    """Returns the name of the error, or the offsets and keys of the first reply with records."""
    try:
        for reply in cluster.stubs[1].Consume(log_pb2.ConsumeRequest(groups=[0], cursor="billing"), timeout=10):
            if records := [record for page in reply.pages for record in page.records]:
                return str([(record.offset, record.key.decode()) for record in records])
    except grpc.RpcError as error:
        return get_error_name(error)


with LedgerCluster(2) as cluster:
    cluster.put_key(0, b"kept")
    if IS_CONTROL:
        commit_cursor(1)
    cluster.kill_node(1)
    cluster.put_key(0, b"lost")
    commit_cursor(2)
    cluster.lose_rack_a()
    cluster.run_step("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss")
    cluster.put_key(0, b"new")
    got = consume_first_records()

report_result("GENERATION_MISMATCH", got, got == "GENERATION_MISMATCH")
