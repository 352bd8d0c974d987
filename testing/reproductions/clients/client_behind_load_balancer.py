"""A client that reaches the nodes only through a TCP load balancer can pay, as a generated client does.

Steps:
1. Start 2 nodes with 4 groups, and haproxy in front of their client ports.
2. Reject the connections of one Unix group ID to the nodes' own client addresses. --control omits this.
3. With that group ID, and haproxy as the only endpoint, pay with generated stubs, the Python client and `twinlog append`.

Expected: all three succeed. docs/reference/cli.md says of --endpoints: "Any nodes. One that answers is enough."
Duration: about 20 s. Needs root, unshare, nft and haproxy.
"""

import subprocess
import sys
import time

from support import TWINLOG, ProcessCluster, report_result
from namespace_support import IS_CONTROL, enter_namespaces, run_tool

CLIENT_GROUP_ID, BALANCER_PORT = 27000, 27400
STUB_PROGRAM = """import sys; from support import *
print(append_with_retries([create_stub(sys.argv[1])], create_payment(0), timeout_s=5).balances)"""
CLIENT_PROGRAM = """import sys; from twinlog_client import Client, NewRecord
print(Client.connect([sys.argv[1]]).append([NewRecord.add_to_balance("alice", 1)], group=0, idempotency_key="order-1").balances)"""


def run_client(*command):
    result = subprocess.run(command, capture_output=True, text=True, group=CLIENT_GROUP_ID, timeout=60)
    print(result.stdout + result.stderr)
    return result.returncode, (result.stdout + result.stderr).strip().splitlines()[-1]


enter_namespaces()
with ProcessCluster(2) as cluster:
    cluster.start_cluster(4)
    balancer_address = f"{cluster.host}:{BALANCER_PORT}"
    (cluster.directory / "haproxy.cfg").write_text(
        f"global\n maxconn 100\n nbthread 1\nlisten twinlog\n mode tcp\n bind {balancer_address}\n timeout connect 2s\n timeout client 1m\n timeout server 1m\n"
        + "".join(f" server node-{node_id} {address}\n" for node_id, address in enumerate(cluster.endpoints))
    )
    cluster.start_process("haproxy", ["haproxy", "-db", "-f", cluster.directory / "haproxy.cfg"], {})
    time.sleep(1)
    if not IS_CONTROL:
        run_tool(
            "nft -f -",
            f"""table inet firewall {{ chain output {{ type filter hook output priority 0;
            meta skgid {CLIENT_GROUP_ID} tcp dport {cluster.CLIENT_PORT}-{cluster.CLIENT_PORT + 1} reject with tcp reset; }}; }}\n""",
        )
    results = {
        "stubs": run_client(sys.executable, "-c", STUB_PROGRAM, balancer_address),
        "Python client": run_client(sys.executable, "-c", CLIENT_PROGRAM, balancer_address),
        "twinlog append": run_client(
            TWINLOG, "append", "--endpoints", balancer_address, "--group", "0", "--key", "alice", "--add", "1"
        ),
    }
    run_client(TWINLOG, "cluster", "status", "--endpoints", balancer_address)
    assert results["stubs"][0] == 0, f"the load balancer does not forward: {results['stubs']}"

failures = {name: message for name, (exit_status, message) in results.items() if exit_status}
report_result("failures: {}", f"failures: {failures}", not failures)
