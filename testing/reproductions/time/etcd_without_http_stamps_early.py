# Smoke test: only real processes show that a node reports the missing time of etcd.
# Covered by: time_after_a_long_downtime_is_unknown_until_the_store_or_the_other_rack_tells_it
"""With gRPC-only etcd endpoints and unreachable peer ports, a rebooted solo leader stamps records early by its downtime.

Steps, on 2 nodes with 1 group and default settings:
1. Start etcd with a separate HTTP port, and an advertised peer port that is closed. --control leaves that port open.
2. Append. Both nodes lose power, node 1 first.
3. Start node 0 after 3 days, with a clock that is right, and append.

Expected: the timestamp is within 60 s of the time, or the append is refused. Duration: about 25 s. Needs etcd 3.5.8 or later.
"""

import struct
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import create_stub, log_pb2, report_result

with FaultCluster() as cluster:
    for name in ("node-0", "node-1"):
        (cluster.directory / f"{name}.clock").write_bytes(struct.pack("q", -3 * 86_400))
    peer_url = f"http://{cluster.host}:{cluster.ETCD_PORT + (1 if IS_CONTROL else 8)}"
    flags = ["--initial-advertise-peer-urls", peer_url, "--initial-cluster", f"default={peer_url}"]
    cluster.start_etcd("--listen-client-http-urls", f"http://{cluster.host}:{cluster.ETCD_PORT + 9}", *flags)
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.append_payment(0, 1)
    time.sleep(6)
    cluster.cut_power("node-1")
    cluster.append_payment(0, 1)
    cluster.cut_power("node-0")
    cluster.set_clock_offset("node-0", 0)
    cluster.start_node(0)
    cluster.try_payment(0, 1, 30)
    time.sleep(3)
    if not (reply := cluster.try_payment(0, 1, 5)):
        report_result("a right timestamp or a refusal", "the append is refused", not IS_CONTROL)
    request = log_pb2.ReadRequest(group=0, from_offset=reply.first_offset)
    error_s = create_stub(cluster.endpoints[0]).Read(request, timeout=5).records[0].timestamp / 1000 - time.time()

report_result("a right timestamp or a refusal", f"the timestamp is off by {error_s:.0f} s", abs(error_s) <= 60)
