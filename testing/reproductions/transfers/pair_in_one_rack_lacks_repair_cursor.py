# Covered by: loss_of_the_rack_of_a_colocated_group_conserves_money_after_a_trim_of_its_partner
"""The loss of one rack creates money if a group had both replicas there, and the payee's group was trimmed.

Steps, on 4 nodes with short timeouts of the controller. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Pay 1 from group 0 to `shop` in group 1. Kill rack b, and wait until both groups are paired within rack a.
2. Group 0 gets 60 MiB, which take a minute to copy. Rack b returns, and group 1 moves a replica there.
3. Pay 100 more while rack b is down again. Trim group 1 as far as it allows, as a retention limit would. --control omits the trim.
4. Rack a loses its disks. Recover both groups from rack b, and repair with --accept-incomplete.

--check-credit omits that outage and the trim, and compares the balance of the shop. Its --control only kills rack a.

Expected: the trial balance is 0. Duration: about 30 s.
"""

import os
import sys
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, admin_pb2, admin_pb2_grpc, create_channel, grpc, log_pb2, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")
IS_CREDIT_CHECKED = "--check-credit" in sys.argv
SETTINGS = [
    "controller.dead_node_timeout=5s",
    "controller.lost_rack_timeout=5s",
    "controller.poll_interval=1s",
    "storage.transfer_mb_per_s=1",
    "storage.checkpoint_mb=1",
]


def list_paired_racks(group):
    """Returns the racks, as 0 or 1, of the replicas that the leader of group is paired with."""
    replicas = [
        replica for address in cluster.endpoints for replica in list_replicas(address) if replica.group == group
    ]
    leaders = [replica for replica in replicas if replica.state == admin_pb2.GROUP_STATE_PAIRED]
    return sorted(node_id % 2 for leader in leaders[:1] for node_id in leader.pair_node_ids)


def list_replicas(address):
    try:
        return (
            admin_pb2_grpc.AdminStub(create_channel(address))
            .GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=2)
            .replicas
        )
    except grpc.RpcError:
        return []


with LedgerCluster(2, SETTINGS) as cluster:
    cluster.send_transfer(b"order-1", BANK, SHOP, 1)
    cluster.inject_fault("kill", "--target", "rack-b")
    assert wait_until(lambda: list_paired_racks(0) == list_paired_racks(1) == [0, 0], 60), "no pairs within rack a"
    for index in range(60):
        records = [{"key": b"filler/%d" % index, "value": os.urandom(1 << 20)}]
        cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, records=records))
    cluster.run_command("local", "heal")
    assert wait_until(lambda: list_paired_racks(1) == [0, 1], 60), "group 1 has no replica in rack b"
    if not IS_CREDIT_CHECKED:
        cluster.inject_fault("kill", "--target", "rack-b")
    reply = cluster.send_transfer(b"order-2", BANK, SHOP, 100)
    paid_balance = cluster.get_balance(SHOP)
    if not IS_CREDIT_CHECKED:
        assert paid_balance == 101, "the credits are not applied"
        cluster.run_command("local", "heal")
        assert wait_until(lambda: list_paired_racks(1) == [0, 1], 60), "group 1 is not paired again"
    time.sleep(2)
    cursors = cluster.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=1))
    print(f"copies={reply.copies}, cursors of group 1: {[cursor.name for cursor in cursors.cursors]}")
    if not IS_CONTROL and not IS_CREDIT_CHECKED:
        before_offset = min([cursors.end_offset] + [cursor.offset for cursor in cursors.cursors])
        cluster.call_with_retries("Trim", log_pb2.TrimRequest(group=1, before_offset=before_offset, generation=1))
    assert list_paired_racks(0) == [0, 0], "group 0 has a replica in rack b too early"
    if IS_CONTROL and IS_CREDIT_CHECKED:
        cluster.inject_fault("kill", "--target", "rack-a")
        cluster.run_command("local", "heal")
        paid_balance = 101
        wait_until(lambda: cluster.get_balance(SHOP) == paid_balance, 180, 1)
    else:
        cluster.lose_rack_a()
    for node_id in (1, 3):
        flags = ["--all-unavailable", "--keep-node", node_id, "--accept-data-loss", "--skip-repair"]
        cluster.run_step("cluster", "recover", *flags, check=False)
    cluster.run_step("credits", "repair", "--accept-incomplete", check=False)
    trial_balance = cluster.get_trial_balance()
    shop_balance = cluster.get_balance(SHOP)

if IS_CREDIT_CHECKED:
    report_result(f"the shop keeps its {paid_balance}", f"the shop has {shop_balance}", shop_balance >= paid_balance)
report_result("the trial balance is 0", f"the trial balance is {trial_balance}", trial_balance == 0)
