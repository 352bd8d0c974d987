# Covered by: seals_of_a_backup_do_not_prevent_the_takeover_of_an_idle_group
"""With a running backup, the peer no longer takes over a group that no client has written since its fence.

Steps:
1. Start 4 nodes with 2 groups, append a payment to each, and run `twinlog backup run`. --control runs no backup.
2. Cut the racks. Read group 1, so that it fences, and append a payment to group 0 only.
3. Wait for three rounds of the backup. Kill the survivor of group 1, and heal the cut.

Expected: group 1 answers a Get within 20 s. Duration: about 35 s.
"""

import json
import subprocess
import sys
import time

from support import (
    TWINLOG,
    LocalCluster,
    append_with_retries,
    create_payment,
    create_stub,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)

WRITTEN_GROUP, IDLE_GROUP, TAKEOVER_TIMEOUT_S = 0, 1, 20


def read_idle_group():
    """Returns the reply to a Get through any node, or None."""
    for stub in stubs:
        try:
            return stub.Get(log_pb2.GetRequest(group=IDLE_GROUP, keys=[b"alice"]), timeout=1)
        except grpc.RpcError:
            pass
    return None


with LocalCluster(4, 2, ["shard.preferred_rack=rack-a"]) as cluster:
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    for group in (WRITTEN_GROUP, IDLE_GROUP):
        append_with_retries(stubs, create_payment(group))
    flags = ["--to", cluster.directory / "backup", "--dir", cluster.directory, "--interval", "1s"]
    backup = None if "--control" in sys.argv else subprocess.Popen([TWINLOG, "backup", "run", *flags])
    try:
        time.sleep(3)
        cut = json.loads(cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b", "--json"))
        assert wait_until(read_idle_group, 20), f"group {IDLE_GROUP} has no leader in the cut"
        append_with_retries(stubs, create_payment(WRITTEN_GROUP))
        time.sleep(3)
        reply = wait_until(read_idle_group, 20)
        assert reply.end_offset == 1, f"group {IDLE_GROUP} has end_offset={reply.end_offset}, expected 1"
        cluster.inject_fault("kill", "--target", f"node:{reply.header.leader_node_id}")
        cluster.run_command("local", "heal", "--id", cut["id"])
        has_leader = bool(wait_until(read_idle_group, TAKEOVER_TIMEOUT_S))
        print(cluster.run_command("cluster", "status", check=False))
    finally:
        if backup:
            backup.kill()
            backup.wait()
expected = f"the peer takes over group {IDLE_GROUP} within {TAKEOVER_TIMEOUT_S} s"
report_result(expected, f"group has a leader: {has_leader}", has_leader)
