# Covered by: client_adopts_the_metadata_that_its_subscription_has_fetched
"""A client whose consumer follows the replacement of all nodes cannot make any other call afterwards.

Steps, with 2 nodes and default settings:
1. Connect, append one record, and start a consumer of that client.
2. Replace node 0 and stop it, and then node 1. After each, another client appends a record, which the consumer delivers.
   --control replaces only node 0.
3. Commit the consumer's position with the first client, with three attempts.

Expected: the commit succeeds, because the client is connected to the new nodes. Duration: about 30 s.
"""

import queue
import sys
import threading

from support import LocalCluster, report_result
from twinlog_client import Client, NewRecord, TwinlogError

RECORDS = [NewRecord.put("payment", "paid")]


def forward_positions(iterator, positions):
    for page in iterator:
        positions.put(page.next_position)
        if page.next_position[1] == 3:
            return


def describe_commit(client, position):
    try:
        client.commit_positions("billing", [position])
        return "success"
    except TwinlogError as error:
        return str(error)


with LocalCluster(2, 1) as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    client.append(RECORDS, group=0)
    positions = queue.Queue()
    threading.Thread(target=forward_positions, args=(client.consume(), positions), daemon=True).start()
    position = positions.get(timeout=30)
    for node_id in range(2):
        if node_id == 0 or "--control" not in sys.argv:
            cluster.run_command("local", "start-node", "--rack", f"rack-{'ab'[node_id]}")
            address = cluster.read_cluster_file()["endpoints"][-1]
            cluster.run_command("cluster", "replace-node", node_id, address)
            cluster.inject_fault("kill", "--target", f"node:{node_id}")
        Client.connect([address]).append(RECORDS, group=0, timeout=30)
        position = positions.get(timeout=30)
    assert position[1] == 3, f"the consumer is at {position}, expected offset 3"
    results = [describe_commit(client, position) for _ in range(3)]
report_result(
    "success", f"the consumer has all 3 records, and the last commit got: {results[-1]}", "success" in results
)
