# Covered by: preferred_rack_takes_over_if_the_cut_resets_connections
"""In a rack cut that resets connections, as a firewall or a tunnel does, no rack takes over, so credits stay pending.

Steps, on 6 nodes with 24 groups and default settings, in a network namespace. It needs root. For up to 3 rounds:
1. Send about 500 payments/s. Clients and the witness reach both racks.
2. Reject each packet between the racks with a TCP reset. --control drops the packets instead.
3. After 3 s, transfer 1 from each group to the next, and wait 10 s for the credits. Then heal the cut.

Expected: in some round, one rack leads every group, and every credit arrives. Duration: 75 s.
"""

import collections
import itertools
import os
import threading
import time

from core_support import IS_CONTROL, create_stubs
from namespace_support import enter_namespaces, run_tool
from support import ProcessCluster, create_payment, grpc, log_pb2, report_result, wait_until

NODE_COUNT, GROUP_COUNT, FIRST_GID = 6, 24, 7000


class RackCluster(ProcessCluster):
    """The nodes of each rack run with their own GID, by which nft marks the connections between the racks."""

    def start_process(self, name, command, environment=None):
        if name.startswith("node-"):
            command = ["setpriv", "--regid", FIRST_GID + int(name.split("-")[1]) % 2, "--clear-groups", *command]
        super().start_process(name, command, environment)

    def mark_connections(self):
        rules = ["add table ip racks", "add chain ip racks output { type filter hook output priority 0; }"]
        for rack in (0, 1):
            ports = [
                base + node_id
                for base in (self.CLIENT_PORT, self.PEER_PORT)
                for node_id in range(1 - rack, NODE_COUNT, 2)
            ]
            rules.append(f"add rule ip racks output meta skgid {FIRST_GID + rack} tcp dport {set(ports)} ct mark set 1")
        rules += ["add chain ip racks cut", "add rule ip racks output ct mark 1 jump cut"]
        run_tool("nft -f -", "\n".join(rules) + "\n")

    def cut_racks(self):
        action = "drop" if IS_CONTROL else "tcp flags & rst == 0 reject with tcp reset"
        run_tool("nft -f -", f"add rule ip racks cut {action}\n")

    def heal_racks(self):
        run_tool("nft flush chain ip racks cut")


def send_payments(stubs, placements, is_stopped):
    futures = collections.deque(maxlen=1000)
    for group in itertools.cycle(range(GROUP_COUNT)):
        if is_stopped.wait(0.002):
            return
        futures.append(stubs[placements[group].primary_node_id].Append.future(create_payment(group), timeout=1))


def call_any_node(stubs, method_name, request):
    for stub in stubs * 3:
        try:
            return getattr(stub, method_name)(request, timeout=2)
        except grpc.RpcError:
            time.sleep(0.01)
    raise TimeoutError(f"group {request.group} is unavailable")


def run_round(cluster, stubs, payee):
    """Returns the number of leaders in each rack, and the number of credits that have not arrived."""

    def read_payees():
        return [
            call_any_node(stubs, "Get", log_pb2.GetRequest(group=group, keys=[payee])) for group in range(GROUP_COUNT)
        ]

    def count_missing_credits():
        return sum(not reply.results[0].record.value for reply in read_payees())

    cluster.cut_racks()
    time.sleep(3)
    for group in range(GROUP_COUNT):
        credit = log_pb2.Credit(group=(group + 1) % GROUP_COUNT, key=payee, amount=1)
        transfer = log_pb2.Transfer(payer=log_pb2.Payer(key=b"bank", minimum=-100), credits=[credit])
        call_any_node(
            stubs, "Append", log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), transfer=transfer)
        )
    wait_until(lambda: not count_missing_credits(), 10)
    racks = [reply.header.leader_node_id % 2 for reply in read_payees()]
    result = (racks.count(0), racks.count(1)), count_missing_credits()
    cluster.heal_racks()
    return result


enter_namespaces()
with RackCluster(NODE_COUNT) as cluster:
    cluster.mark_connections()
    cluster.start_cluster(GROUP_COUNT)
    stubs, results, is_stopped = create_stubs(cluster), [], threading.Event()
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    load = threading.Thread(target=send_payments, args=(stubs, placements, is_stopped), daemon=True)
    load.start()
    while len(results) < 3 and all(missing_count for _, missing_count in results):
        assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"
        time.sleep(8)
        results.append(run_round(cluster, stubs, b"payee/%d" % len(results)))
    is_stopped.set()
    load.join()

report_result(
    "one rack leads all groups, and no credit is pending",
    "; ".join(f"leaders per rack {leaders}, {count} of {GROUP_COUNT} credits pending" for leaders, count in results),
    results[-1][1] == 0,
)
