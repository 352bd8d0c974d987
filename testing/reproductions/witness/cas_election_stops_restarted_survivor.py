# Expected failure: a node cannot tell an election from a restore of the CAS service.
"""A lone survivor that restarts while the CAS service elects a leader waits for an operator, although a quorum never left.

Steps, on 2 nodes with one group and default settings:
1. Kill node 1. Node 0 acknowledges a payment alone.
2. Kill node 0 and the leading CAS process, as the crash of a machine with both does. --control kills a following process.
3. Start both again after 3 s.

Expected: the survivor resumes with the witness (docs/reference/guarantees.md#availability). Duration: about 45 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    time.sleep(3)
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    index = (cluster.find_witness_leader() + IS_CONTROL) % 3
    cluster.stop_process("node-0")
    cluster.stop_process(f"witness-{index}")
    time.sleep(3)
    cluster.start_witness(index)
    cluster.start_node(0)
    state = cluster.read_balance(0, 30)
    cluster.print_log_lines("has restarted while")

report_result("(generation, balance) is (1, 1)", state, state == (1, 1))
