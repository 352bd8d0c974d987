# Covered by: delayed_recovery_request_is_refused
"""A `RecoverReplica` request that a link cut has delayed takes effect after `cluster recover` has failed and exited.

Steps:
1. Start 2 nodes with 2 groups. Cut the rack link while node 0 leads both, and kill node 0.
2. Run `cluster recover --group 0,1 --keep-node 1 --stopped-node 0 --timeout 3s` over a link with a round trip of 50 ms.
   After the request for group 0, nftables drops the packets to node 1's client port. The command fails and exits.
   With --control, the command is killed before it has sent the request for group 1.
3. Start node 0 with its disk intact. More than --timeout after the command's exit, it acknowledges a payment in group 1.
4. Stop dropping packets. The kernel retransmits the request of the exited command.

Expected: group 1 keeps the acknowledged balance in generation 1 (operations.md#lost-survivor: "The node abandons a recovery
after --timeout, so an interrupted run can take effect for that long").
Needs: root or user namespaces. Duration: about 70 s.
"""

import os
import subprocess
import sys
import time

if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
    command = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else []), sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "HAS_NETWORK_NAMESPACE": "1"})

from rollback_support import IS_CONTROL, FaultCluster, create_cut_rule
from support import TWINLOG, append_with_retries, create_payment, create_stub, report_result, wait_until

subprocess.check_call(["ip", "link", "set", "lo", "up"])
with FaultCluster() as cluster:

    def append_payment(delta):
        reply = append_with_retries(list(map(create_stub, cluster.endpoints)), create_payment(1, delta=delta))
        return reply.header.generation, reply.balances[0]

    def count_recovery_requests():
        return (cluster.directory / "node-1.log").read_text().count("starting a forced recovery")

    cluster.start_cluster(2)
    cluster.stop_process("node-1")
    cluster.set_cuts(0, peers=True)
    cluster.append_payment(0, 1)
    append_payment(1)
    cluster.stop_process("node-0")
    rack_cut = create_cut_rule([cluster.get_peer_address(0), cluster.endpoints[0]])
    cluster.set_faults(1, {"links": [rack_cut, {"remotes": ["clients"], "outbound": {"delay_ms": 50}}]})
    cluster.start_node(1)
    time.sleep(3)
    flags = ["--group", "0,1", "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss", "--timeout", "3s"]
    cluster.start_process("recover", [TWINLOG, "cluster", "recover", *flags, "--endpoints", cluster.endpoints[1]], {})
    assert wait_until(count_recovery_requests, 30, 0.002), "node 1 has received no request after 30 s"
    with cluster.pause_processes("recover"):  # The pause only places the cut between the two requests.
        rule = f"type filter hook input priority 0; tcp dport {cluster.CLIENT_PORT + 1} drop;"
        subprocess.run(
            ["nft", "-f", "-"], input=f"table inet cut {{ chain input {{ {rule} }}; }}", text=True, check=True
        )
        if IS_CONTROL:
            cluster.processes["recover"].kill()
    exit_status, exit_time = cluster.processes["recover"].wait(), time.monotonic()
    print((cluster.directory / "recover.log").read_text().splitlines()[-1], f"[exit status {exit_status}]")
    assert exit_status and count_recovery_requests() == 1, "the cut did not begin between the two requests"
    cluster.start_node(0)
    time.sleep(4)
    expected = append_payment(100)
    # The link returns in one direction first. Otherwise the connection's end cancels the request in about 2 of 3 runs.
    commands = f"flush chain inet cut input; add rule inet cut input tcp sport {cluster.CLIENT_PORT + 1} drop"
    subprocess.check_call(["nft", commands])
    if wait_until(lambda: count_recovery_requests() > 1, 40):
        print(f"node 1 starts the recovery of group 1 {time.monotonic() - exit_time:.0f} s after the command's exit")
    subprocess.check_call(["nft", "delete", "table", "inet", "cut"])
    time.sleep(6)
    state = append_payment(0)

report_result(f"(generation, balance) {expected}", f"(generation, balance) {state}", state == expected)
