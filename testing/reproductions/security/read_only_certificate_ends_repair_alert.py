# Covered by: only_operators_and_nodes_change_the_cursor_of_an_incomplete_repair
"""A `read-only` certificate can end the alert of an incomplete repair while the trial balance is wrong.

Steps, on 4 nodes with TLS and default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Lose the debit of a credit, and run `credits repair --accept-incomplete`, as `accepted_incomplete_repair_leaves_remainder`
   does. The trial balance is 100, and group 1 is unchecked.
2. `dashboard`, a `read-only` certificate, deletes each plain cursor that group 1 lists. --control omits this.

After the payments without rack b, all groups but group 0 catch up.

Expected: the trial balance is 0, or `cluster status` still reports an unchecked group. Duration: about 40 s.
"""

import json
import time

from access_support import AccessCluster, call_method, get_result_name
from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, log_pb2, log_pb2_grpc, report_result

BANK, SHOP = (0, b"bank"), (1, b"shop")


class TlsLedgerCluster(LedgerCluster):
    run_tls_command = AccessCluster.run_tls_command
    create_tls_channel = AccessCluster.create_tls_channel
    wait_until_paired = AccessCluster.wait_until_paired

    def __init__(self, group_count):
        super().__init__(group_count)
        self.up_arguments.append("--tls")

    def create_stubs(self, name, role):
        self.run_tls_command("issue", "--name", name, "--role", role)
        return [log_pb2_grpc.LogStub(self.create_tls_channel(name, node_id)) for node_id in range(len(self.endpoints))]

    def count_unchecked_groups(self):
        return json.loads(self.run_command("cluster", "status", "--json"))["transfers"]["unchecked_group_count"]


with TlsLedgerCluster(2) as cluster:
    cluster.stubs = cluster.create_stubs("administrator", "operator")
    with stop_rack_b(cluster):
        cluster.send_transfer(b"order-1", BANK, SHOP, 100)
        assert cluster.get_balance(SHOP) == 100, "the credit is not applied"
    time.sleep(2)  # The source settles the credit, so that no delivery creates the cursor again.
    cluster.run_step("cursor", "delete", "credits-repair", "--holding")
    cluster.trim_to_end(1)
    cluster.lose_rack_a()
    cluster.recover_group_0()
    cluster.wait_until_paired()
    cluster.run_step("credits", "repair", "--accept-incomplete")
    assert cluster.count_unchecked_groups() > 0, "the incomplete repair has left no unchecked group"

    stub = cluster.create_stubs("dashboard", "read-only")[1]
    for cursor in stub.ListCursors(log_pb2.ListCursorsRequest(group=1), timeout=10).cursors:
        if not cursor.holding and not IS_CONTROL:
            result = call_method(stub.DeleteCursor, log_pb2.DeleteCursorRequest(group=1, name=cursor.name))
            print(f"dashboard deletes {cursor.name}: {get_result_name(result)}")
    time.sleep(2)
    trial_balance, unchecked_count = cluster.get_trial_balance(), cluster.count_unchecked_groups()

report_result(
    "the trial balance is 0, or a group is unchecked",
    f"the trial balance is {trial_balance}, and {unchecked_count} groups are unchecked",
    trial_balance == 0 or unchecked_count > 0,
)
