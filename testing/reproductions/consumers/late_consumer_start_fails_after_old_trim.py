# Covered by: records_before_the_first_mark_of_version_6_precede_any_later_time
"""After an upgrade, a consumer with `last_records` ends with OFFSET_OUT_OF_RANGE, although no trim has passed it.

Steps, on 2 nodes with 1 group and default settings:
1. With $TWINLOG_0_5, append 20 records and trim them all, as retention does in a quiet group. Migrate and finalize.
2. Delay the traffic from clients by 300 ms, so that the group's status takes over 250 ms. --control omits this.
3. Start a consumer with last_records=0, as `tail --all` does with 10. Append a payment 0.5 s later.

Expected: the consumer gets the payment. Duration: about 20 s.
"""

import time

from support import IS_CONTROL, TWINLOG, append_with_retries, create_payment, find_binary, log_pb2, report_result
from twinlog_client import Client, TwinlogError
from upgrade_support import MixedCluster

with MixedCluster(binary=find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_cluster(1)
    stubs = cluster.create_stubs()
    for _ in range(20):
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, records=[log_pb2.NewRecord(value=b"event")]))
    stubs[0].Trim(log_pb2.TrimRequest(group=0, before_offset=20), timeout=10)
    time.sleep(5)
    node_ids = cluster.migrate_nodes()
    for index in range(3):
        cluster.start_witness(index, binary=TWINLOG)
    for node_id in node_ids:
        cluster.start_node(node_id, binary=TWINLOG)
    assert cluster.wait_until_paired(30), "the group is not paired 30 s after the migration"
    result = cluster.run_store_command("finalize-upgrade", binary=TWINLOG)
    assert result.returncode == 0, result.stderr
    time.sleep(2)
    client = Client.connect(cluster.endpoints)
    stubs[0].ListCursors(log_pb2.ListCursorsRequest(group=0), timeout=10, wait_for_ready=True)
    if not IS_CONTROL:
        for node_id in range(2):
            cluster.set_faults(node_id, {"links": [{"remotes": ["clients"], "inbound": {"delay_ms": 300}}]})
        time.sleep(0.3)
    pages = client.consume(last_records=0)
    time.sleep(0.5)
    append_with_retries(stubs, create_payment(0))
    try:
        got = next(page for page in pages if page.records).records[0].key
    except TwinlogError as error:
        got = error
report_result("the consumer gets the payment", got, got == b"alice")
