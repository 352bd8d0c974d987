"""After etcd has lost its data, nodes with a password never reach it again, and `rebuild-store` cannot restore failover.

Steps:
1. Start a three-member etcd with authentication. Write 1,000 keys outside the prefix, as on an etcd that has run for a while.
2. Start 2 nodes with 1 group, with a username and a password.
3. Kill etcd, empty its directories, start it at the same endpoints, create the same users and enable authentication.
4. Follow docs/runbook.md#lost-witness-store: run `cluster rebuild-store`, up to three times.
5. Kill node 0, and append at node 1 for up to 20 s.

Expected: the command succeeds, and node 1 acknowledges the append.
--control restarts both nodes after step 3, which discards their tokens.
Duration: about 70 s.
"""

import shutil
import time

from support import HTTP, ProcessCluster, report_result
from witness_support import (
    IS_CONTROL,
    create_etcd_users,
    create_password_flags,
    find_last_log_line,
    get_etcd_endpoint,
    run_etcdctl,
    start_etcd_member,
    wait_for_acknowledgement,
    wait_for_etcd,
)


def start_etcd(cluster, write_count):
    endpoint = get_etcd_endpoint(cluster, 0)
    for index in range(3):
        start_etcd_member(cluster, index)
    wait_for_etcd(endpoint)
    for _ in range(write_count):
        HTTP.open(f"http://{endpoint}/v3/kv/put", b'{"key": "b3RoZXI=", "value": "MQ=="}', timeout=10).read()
    create_etcd_users(endpoint)
    run_etcdctl(endpoint, "auth", "enable")


with ProcessCluster(node_count=2) as cluster:
    start_etcd(cluster, write_count=1000)
    endpoints = ",".join(get_etcd_endpoint(cluster, index) for index in range(3))
    cluster.store_flags = [
        "--witness-backend",
        "etcd",
        "--witness-endpoints",
        endpoints,
        *create_password_flags(cluster),
    ]
    cluster.start_cluster(group_count=1, has_cas_service=False)
    time.sleep(3)
    for index in range(3):
        cluster.stop_process(f"etcd-{index}")
        shutil.rmtree(cluster.directory / f"etcd-{index}")
    start_etcd(cluster, write_count=0)
    for node_id in range(2 if IS_CONTROL else 0):
        cluster.stop_process(f"node-{node_id}")
        cluster.start_node(node_id)
    for attempt_number in range(1, 4):
        time.sleep(8)
        result = cluster.run_command("cluster", "rebuild-store", *cluster.store_flags)
        print(
            f"rebuild-store, attempt {attempt_number}: status {result.returncode}: {(result.stdout + result.stderr).strip()[:600]}"
        )
        if result.returncode == 0:
            break
    cluster.wait_until_paired(10)
    time.sleep(3)
    cluster.stop_process("node-0")
    reply = wait_for_acknowledgement(cluster, 1, 20)
    print(find_last_log_line(cluster, "node-1", "cannot use the witness store"))

is_acknowledged = not isinstance(reply, str)
report_result(
    "rebuild-store exits with status 0; node 1 acknowledges an append after node 0 is killed",
    f"rebuild-store exits with status {result.returncode}; the append {'is acknowledged' if is_acknowledged else f'fails with {reply}'}",
    result.returncode == 0 and is_acknowledged,
)
