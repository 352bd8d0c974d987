# Covered by: client_with_metadata_from_before_the_finalization_uses_cursor_versions
"""A client that has connected before `finalize-upgrade` sends no `cursor_version`, so its late commit undoes a rewind.

Steps, on 2 nodes with default settings:
1. Create a cluster with $TWINLOG_0_5, upgrade all processes, and append 100 records with a client of this release.
2. Run `cluster finalize-upgrade`, and keep using the client for 15 s. --control then connects a new client.
3. Delay the traffic from the client to the leader by 2 s. Commit offset 100, and rewind to offset 0. Both succeed.

Expected: 4 s later, the cursor is at offset 0. Duration: about 40 s.
"""

import time

from support import IS_CONTROL, TWINLOG, create_stub, find_binary, get_leader, report_result
from twinlog_client import Client, NewRecord
from upgrade_support import MixedCluster

RECORD_COUNT = 100

with MixedCluster(binary=find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_cluster(1)
    for index in range(3):
        cluster.terminate_process(f"witness-{index}")
        cluster.start_witness(index, binary=TWINLOG)
        time.sleep(1)
    for node_id in range(2):
        cluster.terminate_process(f"node-{node_id}")
        cluster.start_node(node_id, binary=TWINLOG)
        assert cluster.wait_until_paired(30), f"the group is not paired after the upgrade of node {node_id}"
    client = Client.connect(cluster.endpoints)
    for index in range(RECORD_COUNT):
        client.append([NewRecord.put("payment", str(index))], group=0)
    result = cluster.run_store_command("finalize-upgrade", binary=TWINLOG)
    assert result.returncode == 0, result.stderr
    for offset in range(15):
        client.commit_cursor("billing", (0, offset, 1))
        time.sleep(1)
    if IS_CONTROL:
        client = Client.connect(cluster.endpoints)
        client.list_cursors(0)
    leader_id = get_leader(create_stub(cluster.endpoints[0]))
    cluster.set_faults(leader_id, {"links": [{"remotes": ["clients"], "inbound": {"delay_ms": 2000}}]})
    time.sleep(0.3)
    assert client.commit_cursor("billing", (0, RECORD_COUNT, 1)).offset == RECORD_COUNT, "the commit has another offset"
    assert client.commit_cursor("billing", (0, 0, 1), rewind=True).offset == 0, "the rewind has another offset"
    time.sleep(4)
    offset = client.list_cursors(0).cursors[0].offset
report_result("the cursor is at offset 0", f"the cursor is at offset {offset}", offset == 0)
