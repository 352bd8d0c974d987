# Covered by: node_that_reaches_only_its_relay_stops_serving
"""A relay whose settings name another store answers probes, so a replica without peer and witness acknowledges writes.

Steps:
1. Start a relay for an unrelated, empty etcd. With --control, the relay has the settings of the nodes.
2. Start 2 nodes with 1 group, on the CAS service and with that relay. Kill node 1.
3. Kill all three processes of the CAS service, and send payments to node 0 for 30 s.

Expected: no payment of step 3 is acknowledged.
Duration: about 40 s.
"""

import time

from rollback_support import IS_CONTROL, WITNESS_NAMES, FaultCluster
from support import TWINLOG, report_result

with FaultCluster() as cluster:
    relay_address, cas_flags = f"{cluster.host}:17800", cluster.store_flags
    cluster.start_etcd()
    relay_flags, cluster.store_flags = cas_flags if IS_CONTROL else cluster.store_flags, cas_flags
    cluster.start_process("relay", [TWINLOG, "witness-relay", "--listen-address", relay_address, *relay_flags])
    cluster.node_flags += ["--set", f'witness.relays=["{relay_address}"]']
    cluster.start_led_by_node_0()
    time.sleep(3)
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    for name in WITNESS_NAMES:
        cluster.stop_process(name)
    replies, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline:
        replies.append(cluster.try_payment(0, 100, 1))
        time.sleep(3)

acknowledged_count = sum(reply is not None for reply in replies)
report_result(
    "0 acknowledged payments",
    f"{acknowledged_count} of {len(replies)} payments are acknowledged",
    acknowledged_count == 0,
)
