# Covered by: every_flipped_bit_of_a_header_is_rejected
"""One flipped bit in the offer of a snapshot trims acknowledged records on the receiving replica, unnoticed.

Steps:
1. Start 2 nodes with 1 group, without TLS, behind a TCP proxy. Append 100 records with two copies.
2. Kill node 0, and start it on an empty disk after one more append. The proxy flips one bit of the offer that node 1 sends:
   the start offset 0 becomes 64. --control omits the flip.
3. Wait until the leadership has returned to node 0, and stop and start node 0 once more.
4. Read from offset 0 on node 0 as the leader, and then on node 1 alone.

Expected: all 101 records on both nodes.
Duration: about 40 s.
"""

import os
import re
import shutil
import threading
import time

from support import (
    append_with_retries,
    create_stub,
    describe_error,
    get_leader,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)
from namespace_support import IS_CONTROL, ProxiedCluster, read_records

# The encoded state of a group: its version, idempotency_start_index, last_timestamp_ms, from version 5 on
# forgotten_attempt_ms = 0, next_offset = 101 and start_offset = 0.
STATE_PATTERN = re.compile(rb"\x80\x00[\x02\x05\x06][\x00-\x7f][\x80-\xff]{5}[\x00-\x7f]\x00?\x65\x00")
has_seen_offer = threading.Event()


def edit_chunk(chunk, _, is_bulk):
    if is_bulk and not has_seen_offer.is_set() and (match := STATE_PATTERN.search(bytes(chunk))):
        has_seen_offer.set()
        chunk[match.end() - 1] ^= 0 if IS_CONTROL else 64


with ProxiedCluster(edit_chunk) as cluster:

    def append_record(index):
        records = [log_pb2.NewRecord(value=os.urandom(1000))]
        return append_with_retries(
            stubs,
            log_pb2.AppendRequest(
                group=0, idempotency_key=b"%d" % index, records=records, min_copies=2 if index < 100 else 1
            ),
        )

    def start_preferred_leader():
        cluster.start_node(0)
        assert wait_until(lambda: get_leader(stubs[1]) == 0, 80), "node 0 does not lead 80 s after its start"
        time.sleep(8)

    def describe_log():
        try:
            return f"{len(read_records(stubs, 0))} records"
        except grpc.RpcError as error:
            return describe_error(error)

    cluster.start_cluster(1)
    stubs = [create_stub(address) for address in cluster.endpoints]
    for index in range(100):
        append_record(index)
    assert cluster.wait_until_paired(30), "the group is not paired after the appends"
    cluster.stop_process("node-0")
    append_record(100)
    shutil.rmtree(cluster.directory / "node-0")
    start_preferred_leader()
    assert has_seen_offer.is_set(), "the proxy has seen no offer"
    cluster.processes["node-0"].terminate()
    cluster.processes["node-0"].wait()
    start_preferred_leader()
    got = f"node 0: {describe_log()}"
    assert cluster.wait_until_paired(30), "the group is not paired after the restart"
    cluster.stop_process("node-0")
    got += f"; node 1: {describe_log()}"
    cluster.print_log_lines("ERROR|trimmed")

expected = "node 0: 101 records; node 1: 101 records"
report_result(expected, got, got == expected)
