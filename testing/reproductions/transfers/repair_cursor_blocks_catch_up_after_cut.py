# Expected failure: a race, in which single appends get DISK_FULL just after the catch-up.
# Covered by: small_replica_catches_up_beside_the_repair_cursor_under_continued_transfers
"""After a long rack cut, the cursor `credits-repair` and a returned replica without space wait for each other permanently.

Steps, on 4 nodes with 4 groups and a retention size of 8 MB. The disks are tmpfs of 200 MiB, and 140 MiB on node 1:
1. Cut the racks. Pay 1 over each channel, so that the leaders create `credits-repair`. --control omits the payments.
2. Append up to 60 MB to each group, or until DISK_FULL. Heal the cut.
3. Wait for the pairing. Append another 20 MB to each group.

Expected: all groups are paired within 45 s, and accept the appends. Duration: about 90 s. Needs root or user namespaces.
"""

import time

from ledger_support import create_transfer
from rollback_support import IS_CONTROL, create_cut_rule, enter_mount_namespace
from storage_support import StorageCluster
from support import report_result

GROUPS = range(4)


def set_rack_cut(is_cut):
    for node_id in range(4):
        other_ids = range(1 - node_id % 2, 4, 2)
        remotes = [*map(cluster.get_peer_address, other_ids), *(cluster.endpoints[other] for other in other_ids)]
        cluster.set_faults(node_id, {"links": [create_cut_rule(remotes)] if is_cut else []})


def pay_over_each_channel(prefix):
    for source in GROUPS:
        for destination in GROUPS:
            request = create_transfer(b"%s/%d" % (prefix, destination), source, b"bank", [(destination, b"shop", 1)])
            request.credit_wait_ms = 3000
            cluster.call_with_retries("Append", request)


def append_to_each_group(round_count):
    """Appends round_count values of 500 kB to each group, and returns how many of them got DISK_FULL."""
    refusal_count = 0
    for _ in range(round_count):
        refusal_count += sum(not cluster.try_append(group, [{"value": bytes(500_000)}]) for group in GROUPS)
        time.sleep(0.2)
    return refusal_count


enter_mount_namespace()
with StorageCluster(
    4, ["storage.checkpoint_mb=2", "storage.min_free_disk_mb=32", "shard.preferred_rack=rack-a"]
) as cluster:
    for node_id, size_mib in enumerate((200, 140, 200, 200)):
        cluster.mount_tmpfs(node_id, size_mib)
    cluster.start_cluster(len(GROUPS), ["--retention-size", "8MB"])
    pay_over_each_channel(b"before")
    set_rack_cut(True)
    time.sleep(4)
    if not IS_CONTROL:
        pay_over_each_channel(b"outage")
    print(f"{append_to_each_group(120)} of 480 appends get DISK_FULL during the outage")
    set_rack_cut(False)
    cluster.wait_until_paired(45)
    refusal_count = append_to_each_group(40)
    is_paired = cluster.wait_until_paired(5)
    print(cluster.run_command("cluster", "status").stdout, end="")
    # An error, which the mark of the expected failure does not excuse.
    assert is_paired, "the groups are not paired after the heal"

report_result(
    "all groups are paired, and no append is refused after the heal",
    f"is_paired={is_paired}, and {refusal_count} of 160 appends get DISK_FULL after the heal",
    is_paired and refusal_count == 0,
)
