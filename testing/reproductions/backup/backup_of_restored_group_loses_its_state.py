# Covered by: entries_that_are_compacted_without_a_cursor_leave_a_gap
"""The first backup of a restored cluster can lack a group's whole state, so a later restore pays a retry twice.

1. 700 producers each send 3 appends of 200 balance changes, and confirm nothing. Trim the group to its end, and back it up with a base.
2. Restore into a second cluster. As the procedure says, back that one up to a new URL at once. The link from the
   nodes to the backup has a delay of 250 ms, so the compaction that follows the restore overtakes the copy.
3. Verify that backup, and restore it into a third cluster. Repeat a producer's request in the new generation.

Expected: the repeat is deduplicated, as in the second cluster. --control omits the delay.
"""

import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from backup_support import BackupCluster, create_restore_target, list_restorable_times
from support import log_pb2, report_result

PRODUCER_IDS = [str(uuid.uuid4()) for _ in range(700)]
RECORDS = [log_pb2.NewRecord(key=b"account/%d" % index, add=log_pb2.BalanceChange(delta=2**45)) for index in range(200)]


def append_payments(cluster, producer_id, generation):
    return [
        cluster.append_records(0, RECORDS, producer_id=producer_id, sequence=sequence, generation=generation)
        for sequence in range(1, 4)
    ]


def describe_repeat(cluster):
    reply = append_payments(cluster, PRODUCER_IDS[0], cluster.get_generation(0))[0]
    return f"deduplicated={reply.deduplicated} at offset {reply.first_offset}"


with BackupCluster() as first, create_restore_target(1) as second, create_restore_target(1) as third:
    first_url, second_url = first.directory / "backup", second.directory / "backup"
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda producer_id: append_payments(first, producer_id, 1), PRODUCER_IDS))
    first.trim_group(0, first.list_cursors(0).end_offset)
    time.sleep(8)
    first.run_backup_once(first_url)
    second.restore_backup(first_url)
    if "--control" not in sys.argv:
        second.inject_fault("delay", "--from", "nodes", "--to", "clients", "--one-way", "--delay-ms", 250)
    second.run_backup_once(second_url)
    second.run_command("local", "heal")
    print("restorable times:", list_restorable_times(second_url))
    print("file sizes:", [path.stat().st_size for path in sorted(second_url.rglob("*.parquet"))])
    third.restore_backup(second_url)
    expected, got = describe_repeat(second), describe_repeat(third)
    assert expected.startswith("deduplicated=True"), f"the second cluster answers {expected}"
    report_result(expected, got, got == expected)
