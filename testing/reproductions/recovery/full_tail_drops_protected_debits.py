# Covered by: tail_at_its_budget_keeps_what_it_has_protected
"""A tail at its budget drops debits whose credits were sent, so that one lost disk breaks the trial balance.

The script runs in its own mount namespace, so it needs root or user namespaces. The nodes share a tmpfs of 2 GiB, so
tail_disk_percent = 1 is about 20 MiB.

Steps, under a load of transfers, holds and snapshots:
1. Cut the racks, and let credits flow.
2. Append large values until no reply is protected by a tail. --control appends none.
3. Wipe a survivor, recover its groups, and repeat every call.

Expected: every balance matches the replies, and the trial balance is 0. Duration: about 40 s.
"""

import os
import subprocess
import tempfile

from rollback_support import IS_CONTROL, enter_mount_namespace
from support import log_pb2
from transfers_support import GROUP_COUNT, run_scenario

MAX_APPEND_COUNT = 200


def fill_tail(run, group):
    for _ in range(MAX_APPEND_COUNT):
        request = log_pb2.AppendRequest(
            group=group, idempotency_key=os.urandom(16), records=[{"value": bytes(1 << 18)}]
        )
        if not run.send_request("Append", request, 5).tail_protected:
            return
    raise AssertionError(f"the tail of group {group} still protects entries after {MAX_APPEND_COUNT} appends")


def lose_survivor_of_full_tail(run):
    run.run_step("local fault cut --from rack-a --to rack-b", 4)
    # The second pass fills the second holder of each leader.
    for group in [] if IS_CONTROL else [*range(GROUP_COUNT)] * 2:
        fill_tail(run, group)
    run.run_step("cluster status", 2)
    run.run_step("local fault wipe --target node:0", 2)
    run.run_step("local heal", 3)
    run.recover_groups()


enter_mount_namespace()
with tempfile.TemporaryDirectory(prefix="twinlog-tmpfs-") as tempfile.tempdir:
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", tempfile.tempdir])
    try:
        run_scenario(lose_survivor_of_full_tail, 0, ["storage.tail_disk_percent=1", "storage.min_free_disk_mb=256"])
    finally:
        subprocess.check_call(["umount", "--lazy", tempfile.tempdir])
