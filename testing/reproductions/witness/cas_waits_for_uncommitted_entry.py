"""One lost CAS disk just after a restart of another process stops the service, although every committed write exists twice.

Steps:
1. Start the CAS service, and write a key.
2. Kill both followers while a write is sent to the leader, so that only the leader has that entry. Kill the leader too.
3. Start all three on their directories. As soon as the followers are admitted, kill the former leader and empty its directory.
4. Start it on the empty directory, as docs/runbook.md#witness-outage says, and wait for up to 40 s.
   If the other two still name a --trust-directory ID after 5 s, restart them with it, as that page says.
Step 3 must precede the next election, so steps 2 to 4 are tried up to three times.

Expected: all three processes become ready, and the key has its value.
--reboot also deletes the followers' restart markers in step 2.
--control empties the directory after the election.
Duration: about 50 s.
"""

import re
import shutil
import sys
import time

from support import ProcessCluster, report_result, wait_until
from witness_support import IS_CONTROL, CasConnection, find_last_log_line, is_witness_ready, start_witness_with_flags


def wait_until_ready(cluster, timeout_s):
    return wait_until(lambda: all(is_witness_ready(cluster, index) for index in range(3)), timeout_s)


def count_admissions(cluster, indexes):
    return sum(
        (cluster.directory / f"witness-{index}.log").read_text().count("the witness process has started")
        for index in indexes
    )


def attest_directory(cluster, index):
    problem = CasConnection(cluster.witness_addresses[index]).send_request(get_status={}).status.problem
    if flag := re.search(r"--trust-directory \S+", problem):
        cluster.stop_process(f"witness-{index}")
        start_witness_with_flags(cluster, index, *flag[0].split())


def lose_uncommitted_entry(cluster):
    """Runs steps 2 to 4, and returns the indexes of the processes that keep their directories."""
    leader_index = cluster.find_witness_leader()
    follower_indexes = [index for index in range(3) if index != leader_index]
    connection = CasConnection(cluster.witness_addresses[leader_index], timeout_s=1)
    for index in follower_indexes:
        cluster.stop_process(f"witness-{index}", delete_marker="--reboot" in sys.argv)
    try:
        connection.execute_operations({"kind": "KIND_DELETE", "key": "test/absent"})
    except TimeoutError:
        pass
    cluster.stop_process(f"witness-{leader_index}")
    expected_count = count_admissions(cluster, follower_indexes) + 2
    for index in (leader_index, *follower_indexes):
        cluster.start_witness(index)
    assert wait_until(lambda: count_admissions(cluster, follower_indexes) == expected_count, 20, 0.002), (
        "no admission within 20 s"
    )
    assert not IS_CONTROL or wait_until_ready(cluster, 20), "the service is not ready 20 s after its restart"
    cluster.stop_process(f"witness-{leader_index}")
    shutil.rmtree(cluster.directory / f"witness-{leader_index}")
    time.sleep(1)
    cluster.start_witness(leader_index)
    return follower_indexes


with ProcessCluster(node_count=0) as cluster:
    for index in range(3):
        cluster.start_witness(index)
    assert wait_until_ready(cluster, 30), "the service is not ready after 30 s"
    reply = CasConnection(cluster.witness_addresses[0]).execute_operations(
        {"kind": "KIND_CREATE", "key": "test/key", "value": b"value"}
    )
    assert reply.HasField("outcomes"), f"the write of test/key failed: {reply}"
    for _ in range(3):
        intact_indexes = lose_uncommitted_entry(cluster)
        if not IS_CONTROL and not wait_until_ready(cluster, 5):
            for index in intact_indexes:
                attest_directory(cluster, index)
        if not (is_ready := wait_until_ready(cluster, 40)):
            print(find_last_log_line(cluster, f"witness-{intact_indexes[0]}", "does not serve"))
            for index in intact_indexes:
                cluster.stop_process(f"witness-{index}")
                cluster.start_witness(index)
            print(f"after a further restart of processes {intact_indexes}: ready={wait_until_ready(cluster, 20)}")
            break
    value = CasConnection(cluster.witness_addresses[0]).read_value("test/key") if wait_until_ready(cluster, 5) else None

report_result(
    "the service is ready within 40 s; test/key is b'value'",
    f"the service is {'ready' if is_ready else 'not ready after 40 s'}; test/key is {value}",
    is_ready and value == b"value",
)
