# Covered by: large_request_and_large_reply_pass_a_slow_link
"""A CAS process on an empty directory never becomes ready if the snapshot needs more than about 0.5 s on the link.

Steps:
1. Start the three CAS processes, each behind a TCP proxy at its entry in `addresses`.
2. Store 2 MiB (the limit is 60 MiB), and send 2,600 further writes, so that the service has taken a snapshot.
3. Limit the link to one follower to 10 Mbit/s, on which the snapshot needs 1.7 s.
4. Restart that follower on an empty directory, as docs/reference/witness.md says for a new disk.

Expected: the follower is ready within 60 s.
--control does not limit the link.
Duration: about 75 s.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from support import ProcessCluster, report_result, wait_until
from witness_support import (
    IS_CONTROL,
    CasConnection,
    find_last_log_line,
    is_witness_ready,
    start_cas_behind_proxies,
    start_proxied_witness,
)

LINK_BYTES_PER_S = 10_000_000 // 8


def send_writes(address, operations):
    connection = CasConnection(address, timeout_s=20)
    for operation in operations:
        assert wait_until(lambda: connection.execute_operations(operation).HasField("outcomes"), 20), (
            f"no write at {address} within 20 s"
        )


with ProcessCluster(node_count=0) as cluster:
    proxies = start_cas_behind_proxies(cluster)
    assert wait_until(lambda: all(is_witness_ready(cluster, index) for index in range(3)), 30), (
        "the service is not ready after 30 s"
    )
    address = cluster.witness_addresses[cluster.find_witness_leader()]
    send_writes(
        address, [{"kind": "KIND_CREATE", "key": f"test/{index}", "value": os.urandom(64 << 10)} for index in range(32)]
    )
    with ThreadPoolExecutor(10) as executor:
        list(
            executor.map(
                lambda _: send_writes(address, [{"kind": "KIND_DELETE", "key": "test/absent"}] * 260), range(10)
            )
        )
    follower_index = (cluster.find_witness_leader() + 1) % 3
    name, proxy = f"witness-{follower_index}", proxies[follower_index]
    cluster.stop_process(name)
    shutil.rmtree(cluster.directory / name)
    proxy.bytes_per_s, proxy.forwarded_bytes = None if IS_CONTROL else LINK_BYTES_PER_S, 0
    start_proxied_witness(cluster, follower_index)
    is_ready = wait_until(lambda: is_witness_ready(cluster, follower_index), 60)
    print(find_last_log_line(cluster, name, "does not serve"))

report_result(
    "the follower is ready within 60 s",
    f"the follower is {'ready' if is_ready else 'not ready after 60 s'}, and has received {proxy.forwarded_bytes >> 20} MiB",
    is_ready,
)
