# Covered by: node_with_the_writers_wins_if_the_cut_of_two_nodes_resets_connections
"""With two nodes, a cut that resets connections can give all groups to the node that no client reaches.

Steps, on 2 nodes with 8 groups and default settings, in a network namespace. It needs root. For up to 6 rounds:
1. Send payments to each group, through either node.
2. Drop the clients' packets to one node, and 300 ms later reject each packet between the nodes with a TCP reset.
   --control drops those instead. Both nodes reach the witness.
3. After 3 s, count the groups that the reachable node leads. Then heal both faults.

Expected: the node that the writers reach leads every group. Duration: 20 to 80 s.
"""

import itertools
import threading
import time

from core_support import create_stubs
from namespace_support import enter_namespaces, run_tool
from support import IS_CONTROL, ProcessCluster, create_payment, grpc, report_result

GROUP_COUNT, FIRST_GID = 8, 7000


class RackCluster(ProcessCluster):
    """Each node runs with its own GID, by which nft marks the connections between the nodes."""

    def start_process(self, name, command, environment=None):
        if name.startswith("node-"):
            command = ["setpriv", "--regid", FIRST_GID + int(name.split("-")[1]), "--clear-groups", *command]
        super().start_process(name, command, environment)

    def mark_connections(self):
        rules = ["add table ip racks", "add chain ip racks output { type filter hook output priority 0; }"]
        for node_id in (0, 1):
            ports = {self.CLIENT_PORT + 1 - node_id, self.PEER_PORT + 1 - node_id}
            rules.append(f"add rule ip racks output meta skgid {FIRST_GID + node_id} tcp dport {ports} ct mark set 1")
        rules += ["add chain ip racks cut", "add rule ip racks output jump cut"]
        run_tool("nft -f -", "\n".join(rules) + "\n")

    def cut_clients(self, node_id):
        run_tool("nft -f -", f"add rule ip racks cut ct mark != 1 tcp dport {self.CLIENT_PORT + node_id} drop\n")

    def cut_racks(self):
        action = "drop" if IS_CONTROL else "tcp flags & rst == 0 reject with tcp reset"
        run_tool("nft -f -", f"add rule ip racks cut ct mark 1 {action}\n")


def send_payments(stub, is_stopped):
    for group in itertools.cycle(range(GROUP_COUNT)):
        if is_stopped.wait(0.005):
            return
        try:
            stub.Append(create_payment(group), timeout=0.3)
        except grpc.RpcError:
            pass


enter_namespaces()
with RackCluster(2) as cluster:
    cluster.mark_connections()
    cluster.start_cluster(GROUP_COUNT)
    is_stopped, led_counts = threading.Event(), []
    for stub in create_stubs(cluster) * 2:
        threading.Thread(target=send_payments, args=(stub, is_stopped), daemon=True).start()
    while len(led_counts) < 6 and all(count == GROUP_COUNT for count in led_counts):
        assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"
        time.sleep(7)
        unreachable_id = len(led_counts) % 2
        cluster.cut_clients(unreachable_id)
        time.sleep(0.3)
        cluster.cut_racks()
        time.sleep(3)
        led_counts.append(int(cluster.get_metrics(1 - unreachable_id).get('led_groups{state="solo"}', 0)))
        run_tool("nft flush chain ip racks cut")
    is_stopped.set()

report_result(
    f"the node that the writers reach leads all {GROUP_COUNT} groups",
    f"it leads {led_counts} groups in the rounds",
    led_counts[-1] == GROUP_COUNT,
)
