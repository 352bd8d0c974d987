# Expected failure: the bug is open.
"""A survivor with an intact disk that restarts while its holder is down serves nothing, even once its peer is back.

Steps, on 4 nodes with 1 group and default settings:
1. Kill node 1. Node 0 acknowledges a payment alone, with a tail on node 2.
2. Kill nodes 0 and 2 at one moment. Start nodes 0 and 1. --control also starts node 2.

No rule can pass this and keep the writes of a
survivor that is restored from a memory image: see journal/bugs/tails/restarted-survivor-waits-for-holder.md.

Expected: the group resumes with the payment, since both of its replicas and the witness run. Duration: about 35 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    time.sleep(2)
    balance = cluster.append_payment(0, 100).balances[0]
    with cluster.pause_processes("node-0", "node-2"):
        for name in ("node-0", "node-2"):
            cluster.stop_process(name)
    start_time = time.monotonic()
    for node_id in (0, 1, 2) if IS_CONTROL else (0, 1):
        cluster.start_node(node_id)
    state, elapsed_s = cluster.read_balance(0, 30), time.monotonic() - start_time
    cluster.run_cluster_command("status", check=False)

report_result(f"(generation, balance) is (1, {balance})", f"after {elapsed_s:.0f} s: {state}", state == (1, balance))
