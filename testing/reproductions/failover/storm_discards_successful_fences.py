"""In a rack cut, a witness that queues calls and replies late makes the nodes discard most replies, so the storm does not settle.

Steps:
1. Start 4 nodes with 4,000 groups and default settings. Send about 50 payments/s to one group of each node.
2. Limit the CAS service to 1,000 register operations/s, and delay its register replies by 1 s. No reply is lost.
3. Cut the rack link. The store needs about 5 s for the 4,000 fences.
4. Once they are done, lose every reply for 12 s.

Expected: all 4,000 groups commit on one copy within 60 s, and keep their leaders and fences while the replies are lost.
Their state stays `solo` for the first 3 s of that, and is `solo` again afterwards. In between it is `unavailable`, since calls fail,
but no replica reports `commit_stalled`.
With --control the replies are delayed, but there is no rate limit.
Duration: about 70 s.
"""

import contextlib
import json
import signal
import time

from core_support import IS_CONTROL, PaymentLoad, create_stubs, find_group_led_by
from support import TWINLOG, ProcessCluster, admin_pb2, admin_pb2_grpc, create_channel, report_result, wait_until

NODE_IDS, GROUP_COUNT, TIMEOUT_S = range(4), 4000, 60
WITNESS_FAULTS = {"delay_ms": 1000, "ops_per_s": None if IS_CONTROL else 1000}


class WitnessFaultCluster(ProcessCluster):
    """A cluster whose witness processes have fault files."""

    def start_witness(self, index):
        name = f"witness-{index}"
        self.start_process(
            name,
            [
                TWINLOG,
                "witness",
                "--index",
                index,
                "--addresses",
                ",".join(self.witness_addresses),
                "--data-dir",
                self.directory / name,
                "--marker-dir",
                self.marker_directory / name,
                "--fault-file",
                self.directory / f"{name}.faults",
            ],
        )

    def set_witness_faults(self, faults):
        for name in (f"witness-{index}" for index in range(3)):
            (self.directory / f"{name}.faults").write_text(json.dumps({"sequence": 1, "witness": faults}))
            self.processes[name].send_signal(signal.SIGUSR1)

    def cut_rack_link(self):
        for node_id in NODE_IDS:
            remotes = [
                f"{self.host}:{port + other_id}"
                for other_id in NODE_IDS
                if other_id % 2 != node_id % 2
                for port in (self.PEER_PORT, self.CLIENT_PORT)
            ]
            self.set_faults(
                node_id, {"links": [{"remotes": remotes, "inbound": {"cut": True}, "outbound": {"cut": True}}]}
            )

    def sum_metric(self, name, node_ids=NODE_IDS):
        return int(sum(self.get_metrics(node_id).get(name, 0) for node_id in node_ids))


with WitnessFaultCluster() as cluster, contextlib.ExitStack() as loads:
    cluster.start_cluster(GROUP_COUNT)
    stubs = create_stubs(cluster)
    for node_id in NODE_IDS:
        loads.enter_context(PaymentLoad([stubs[node_id]], find_group_led_by(stubs[0], node_id)[0], writer_count=1))
    cluster.set_witness_faults(WITNESS_FAULTS)
    time.sleep(0.5)
    initial_read_count, cut_time = cluster.sum_metric("witness_reads_total"), time.monotonic()
    cluster.cut_rack_link()
    wait_until(lambda: cluster.sum_metric('led_groups{state="solo"}') == GROUP_COUNT, TIMEOUT_S, interval_s=1)
    duration_s, solo_count = time.monotonic() - cut_time, cluster.sum_metric('led_groups{state="solo"}')
    cas_count, unknown_count = cluster.sum_metric("witness_cas_total"), cluster.sum_metric("witness_unknown_total")
    read_count = cluster.sum_metric("witness_reads_total") - initial_read_count
    # The former leaders of the losing rack may not know of their fences yet, and then try their own.
    winner_ids = [node_id for node_id in NODE_IDS if cluster.sum_metric('led_groups{state="solo"}', [node_id])]
    winner_cas_count = cluster.sum_metric("witness_cas_total", winner_ids)
    cluster.set_witness_faults({"reply_loss": 1})
    admin_stubs = [admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[node_id])) for node_id in winner_ids]
    loss_time, stalled_count = time.monotonic(), 0
    while time.monotonic() < loss_time + 12:
        samples = [cluster.get_metrics(node_id) for node_id in winner_ids]
        states = ["solo"] if time.monotonic() < loss_time + 3 else ["solo", "unavailable"]
        led_count = sum(metrics[f'led_groups{{state="{state}"}}'] for metrics in samples for state in states)
        solo_count = min(solo_count, int(led_count))
        statuses = [stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10) for stub in admin_stubs]
        stalled_count += sum(replica.commit_stalled for status in statuses for replica in status.replicas)
    unavailable_count = cluster.sum_metric('led_groups{state="unavailable"}', winner_ids)
    cluster.set_witness_faults({})
    wait_until(lambda: cluster.sum_metric('led_groups{state="solo"}') == GROUP_COUNT, 10)
    solo_count = min(solo_count, cluster.sum_metric('led_groups{state="solo"}'))
    later_cas_count = cluster.sum_metric("witness_cas_total", winner_ids) - winner_cas_count

report_result(
    f"{GROUP_COUNT} of {GROUP_COUNT} groups commit within {TIMEOUT_S} s of the cut",
    f"{solo_count} of {GROUP_COUNT} groups commit after {duration_s:.0f} s; the nodes sent {cas_count} CAS calls and "
    f"{read_count} reads, and counted {unknown_count} outcomes as unknown. {later_cas_count} CAS calls followed; "
    f"without replies, {unavailable_count} groups were unavailable, and {stalled_count} reports had commit_stalled",
    solo_count == unavailable_count == GROUP_COUNT and later_cas_count == stalled_count == 0,
)
