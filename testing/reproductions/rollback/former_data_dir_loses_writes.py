# Covered by: old_disk_with_its_own_restart_marker_does_not_elect_the_fenced_peer
"""A node that is started on its former data_dir is not detected as old in time, and acknowledged writes vanish silently.

Node 0 has the default marker_file. Every node reaches the store throughout, with a round trip of 50 ms.

Steps:
1. Start 2 nodes with 1 group. Stop node 0, copy its directory to a new path, and start it with that data_dir.
2. Kill node 1. Node 0 acknowledges a payment on one copy, and is stopped 3 s later with its disk intact.
3. Start node 1, which is fenced and waits.
4. Start node 0 with its former data_dir for 8 s, and read the balance. With --control, a reboot precedes this start.
5. Start node 0 with the right data_dir, and read the balance.

Expected: no balance lacks the payment of step 2.
Duration: about 50 s.
"""

import contextlib
import os
import sys
import time
from pathlib import Path

from support import append_with_retries, create_payment, describe_error, grpc, report_result
from upgrade_support import MixedCluster

STORE_DELAYS = {"outbound": {"delay_ms": 25}, "inbound": {"delay_ms": 25}}


class DefaultMarkerCluster(MixedCluster):
    """Runs node 0 on the directory data_directory_name, without --marker-file."""

    def __init__(self):
        super().__init__(2)
        self.data_directory_name, self.marker_paths = "former", set()

    def __exit__(self, *_):
        super().__exit__()
        self.delete_default_markers()

    def start_process(self, name, command, environment=None):
        if name != "node-0":
            return super().start_process(name, command, environment)
        command[command.index("--data-dir") + 1] = self.directory / self.data_directory_name
        flag_index = command.index("--marker-file")
        super().start_process(name, command[:flag_index] + command[flag_index + 2 :], environment)
        time.sleep(1)
        for descriptor_path in Path(f"/proc/{self.processes[name].pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if (path := os.readlink(descriptor_path)).endswith(".marker"):
                    self.marker_paths |= {Path(path), Path(f"{path}.time"), Path(f"{path}.origin")}

    def delete_default_markers(self):
        for path in self.marker_paths:
            path.unlink(missing_ok=True)


def try_read_balance(stubs, timeout_s):
    """Returns the balance after a payment of 0, or None if that payment fails."""
    try:
        return append_with_retries(stubs, create_payment(0, delta=0), timeout_s).balances[0]
    except grpc.RpcError as error:
        print("the payment fails:", describe_error(error))
        return None


with DefaultMarkerCluster() as cluster:
    for node_id in range(2):
        cluster.set_faults(node_id, {"links": [{"remotes": cluster.witness_addresses, **STORE_DELAYS}]})
    cluster.start_cluster(1)
    stubs = cluster.create_stubs()
    append_with_retries(stubs, create_payment(0))

    cluster.terminate_process("node-0")
    cluster.copy_directory("former", "current")
    cluster.data_directory_name = "current"
    cluster.start_node(0)
    assert cluster.wait_until_paired(30), "the group is not paired 30 s after the change of data_dir"
    time.sleep(3)

    cluster.stop_process("node-1")
    acknowledged_balance = append_with_retries(stubs, create_payment(0, delta=100)).balances[0]
    time.sleep(3)
    cluster.terminate_process("node-0")
    cluster.start_node(1)
    time.sleep(4)

    if "--control" in sys.argv:
        cluster.delete_default_markers()
    balances = []
    for directory_name, timeout_s in (("former", 2), ("current", 10)):
        cluster.data_directory_name = directory_name
        cluster.start_node(0)
        is_paired = cluster.wait_until_paired(8)
        balances.append(try_read_balance(stubs, timeout_s))
        print(f"on the {cluster.data_directory_name} data_dir: paired {is_paired}, balance {balances[-1]}")
        cluster.stop_process("node-0")

is_correct = all(balance in (None, acknowledged_balance) for balance in balances)
report_result(f"balance {acknowledged_balance} or a refusal", f"balances {balances}", is_correct)
