# Covered by: lost_write_of_one_copy_of_a_page_costs_no_entry
"""If the disk loses the write of the first copy of a WAL page, recovery ignores the intact second copy.

Steps, on 2 nodes with one group and default settings:
1. Kill node 1, and save the WAL of node 0. Node 0 acknowledges 20 payments with memos of 2 KB, and is killed too.
2. One page, the first copy of that with the fifth memo, goes back to its saved contents. --control uses the second copy.
3. Start both nodes, and force a recovery unless the group pairs by itself.

Expected: one faulty page loses nothing, so the balance is 20 in generation 1. Duration: about 30 s.
"""

import os

from rollback_support import IS_CONTROL
from storage_support import DiskCluster
from support import create_payment, report_result
from wal_support import PAGE_BYTES

with DiskCluster(2) as cluster:
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    cluster.append_payment(0, 0)
    saved_contents = {path: path.read_bytes() for path in (cluster.directory / "node-0").glob("*.wal")}
    for number in range(20):
        payment = create_payment(0)
        payment.records.add(value=b"<memo-%02d>" % number + os.urandom(2000))
        cluster.call_with_retries("Append", payment, node_ids=[0])
    cluster.stop_process("node-0")

    path, position = cluster.find_wal_bytes(0, b"<memo-04>")
    position = position // PAGE_BYTES * PAGE_BYTES + PAGE_BYTES * IS_CONTROL
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), saved_contents[path][position : position + PAGE_BYTES], position)

    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    if not cluster.wait_until_paired(15):
        cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 0, "--accept-data-loss")
    state = cluster.read_balance(0)

report_result("(generation, balance) is (1, 20)", f"(generation, balance) is {state}", state == (1, 20))
