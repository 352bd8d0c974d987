"""A returning leader's last acknowledged append is deleted after a move, if the group's log has its epoch and lacks it.

Steps:
1. Start 4 nodes with 1 group on nodes 0 and 1. Node 1, the follower, loses the witness. Take a snapshot of its directory and its marker.
2. Node 0 acknowledges 1 payment. With --control it acknowledges 2, so that its disk shows the commit of the first.
3. Both lose power. Node 1 starts on the snapshot, and acknowledges another payment. This is a documented window.
4. Move the replica of node 0 to node 2.
5. Start node 0, and print its records 8 s later.

Expected: node 0 archives every acknowledged payment that the group's log lacks.
Duration: about 20 s.
"""

import json

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1, min_copies=2)
    cluster.wait_for_next_record(1)
    cluster.set_cuts(1, witness=True)
    cluster.save_snapshots("node-1")
    lost_offsets = {cluster.append_payment(0, 100, min_copies=2).first_offset for _ in range(2 if IS_CONTROL else 1)}
    cluster.cut_power("node-0", "node-1")
    cluster.restore_memory_image("node-1")
    cluster.set_cuts(1)
    cluster.start_node(1)
    assert cluster.append_payment(1, 7).balances[0] == 8, "the group does not continue from exactly the first payment"
    cluster.run_cluster_command("move-group", 0, "--to", 2)
    cluster.count_records_after_return(0)
    flags = ["--data-dir", cluster.directory / "node-0", "--group", 0, "--records", "--json", "--archived"]
    entries = map(json.loads, cluster.run_command("dump", *flags).stdout.splitlines())
    archived_offsets = {record["offset"] for entry in entries for record in entry.get("records", [])}

report_result(
    f"node 0 archives the offsets {sorted(lost_offsets)}",
    f"node 0 archives the offsets {sorted(archived_offsets)}",
    lost_offsets <= archived_offsets,
)
