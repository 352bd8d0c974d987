# Expected failure: see journal/bugs/rollback/forgotten-fence-elects-restored-survivor.md.
"""A fence that a reverted leader has forgotten reaches the store late, and elects that leader's original disk.

Steps, on 2 nodes with 1 group and shard.trust_restart_marker:
1. Node 0 reaches the CAS service through proxies. Take an image of it, block the proxies, and cut it off from node 1.
   Its fence of node 1 stays in a proxy.
2. Revert node 0 to the image, and keep its original disk. Without the witness, the pair acknowledges a payment.
3. Cut the power of both nodes, and deliver the fence. --control discards it.
4. Start node 0 on its original disk, with the witness.

Expected: the acknowledged balance, or an error. Duration: about 30 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster, replace_directory
from support import report_result
from witness_support import TcpProxy

FIRST_PROXY_PORT = 17900

with FaultCluster(node_flags=["--set", "shard.trust_restart_marker=true"]) as cluster:
    cluster.start_led_by_node_0()
    proxies = [
        TcpProxy((cluster.host, FIRST_PROXY_PORT + index), (cluster.host, cluster.WITNESS_PORT + index))
        for index in range(3)
    ]
    direct_flags = cluster.store_flags
    cluster.store_flags = [
        "--witness-endpoints",
        ",".join(f"{cluster.host}:{FIRST_PROXY_PORT + index}" for index in range(3)),
    ]
    cluster.stop_process("node-0")
    cluster.start_node(0)
    cluster.store_flags = direct_flags
    assert cluster.wait_until_paired(30), "the group is not paired after the restart of node 0"
    cluster.run_cluster_command("move-leader", 0, "--to", 0)
    cluster.append_payment(0, 1, min_copies=2)
    time.sleep(3)
    cluster.set_cuts(1, witness=True)
    cluster.wait_for_next_record(0)
    time.sleep(0.1)
    for proxy in proxies:
        proxy.is_blocked = True
    cluster.save_snapshots("node-0")
    cluster.stop_process("node-1")
    cluster.try_payment(0, 0, 0)
    cluster.stop_process("node-0")
    replace_directory(cluster.directory / "node-0", cluster.directory / "original")
    cluster.restore_memory_image("node-0")
    cluster.set_cuts(0, witness=True)
    for node_id in range(2):
        cluster.start_node(node_id)
    balance = cluster.append_payment(0, 100, min_copies=2).balances[0]
    cluster.cut_power("node-0", "node-1")
    for proxy in proxies:
        proxy.is_blocked = IS_CONTROL
    time.sleep(2)
    replace_directory(cluster.directory / "original", cluster.directory / "node-0")
    cluster.set_cuts(0)
    cluster.start_node(0)
    state = cluster.read_balance(0, 12)

report_result(f"balance {balance} or an error", state, isinstance(state, str) or state[1] == balance)
