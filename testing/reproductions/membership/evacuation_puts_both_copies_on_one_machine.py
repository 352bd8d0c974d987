# Covered by: colocated_replicas_are_on_separate_machines_also_after_a_further_loss
"""`evacuate-rack` puts both copies of a group on one machine, although its rack has another machine.

Each rack has two machines with two nodes each. The nodes of a machine share the host of their peer addresses, as
docs/deployment.md asks.

1. Kill rack-b, and run `cluster evacuate-rack rack-b`. --control leaves this step out.
2. Send a payment with `min_copies = 2` to each group.
3. Kill one machine of rack-a, and send another payment to each group.

Expected: no group has both replicas on one machine, so that every group survives step 3.
"""

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, reserve_loopback_host, wait_until

NODE_COUNT, GROUP_COUNT = 8, 24


def get_machine(node_id):
    """Machines 0 and 2 are in rack-a, and machines 1 and 3 in rack-b."""
    return node_id % 2 + node_id // 4 * 2


class MachineCluster(PaymentCluster):
    machine_hosts = [reserve_loopback_host() for _ in range(4)]

    def start_process(self, name, command, environment=None):
        if name.startswith("node-"):
            node_id = int(name.removeprefix("node-"))
            peer_address = f"{self.machine_hosts[get_machine(node_id)]}:{self.PEER_PORT + node_id}"
            command[command.index("--peer-address") + 1] = peer_address
        super().start_process(name, command, environment)


with MachineCluster(NODE_COUNT) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    if not IS_CONTROL:
        for node_id in range(1, NODE_COUNT, 2):
            cluster.stop_process(f"node-{node_id}")
        cluster.wait_for_group_counts(solo=GROUP_COUNT)
        assert wait_until(lambda: cluster.run_cluster_command("evacuate-rack", "rack-b").returncode == 0, 20)
    assert all(cluster.send_payment(group, min_copies=2).copies == 2 for group in range(GROUP_COUNT))
    machines = [
        {get_machine(placement.primary_node_id), get_machine(placement.secondary_node_id)}
        for placement in cluster.get_metadata(0).groups
    ]
    single_machine_groups = [group for group in range(GROUP_COUNT) if len(machines[group]) == 1]
    machine = min(machines[single_machine_groups[0]]) if single_machine_groups else 0
    machine_node_ids = [node_id for node_id in range(NODE_COUNT) if get_machine(node_id) == machine]
    for node_id in machine_node_ids:
        cluster.stop_process(f"node-{node_id}")
    wait_until(lambda: cluster.get_status()["groups"]["unavailable"] == 0, 10)
    stopped_groups = [group for group in range(GROUP_COUNT) if not cluster.send_payment(group, 2)]
    report_result(
        "no group has both replicas on one machine",
        f"{len(single_machine_groups)} of {GROUP_COUNT} groups have both replicas on one machine, and the failure of "
        f"machine {machine} stops the groups {stopped_groups}",
        not single_machine_groups,
    )
