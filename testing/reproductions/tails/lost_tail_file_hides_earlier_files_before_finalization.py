# Expected failure: the fix needs format version 6 (journal/bugs/corrupt-tail-block-destroys-later-writes.md).
"""Before `finalize-upgrade`, the loss of one file of a tail hides its earlier files, which are intact.

Steps, on 4 nodes with 1 group. `storage.checkpoint_mb` only shortens the setup:
1. Create the cluster with $TWINLOG_0_5, and upgrade all processes. --control creates it with $TWINLOG instead.
2. Kill the follower, and send a payment. Append records until the holder has three tail files.
3. Kill the survivor and the holder. Delete the second file, and run `dump --archived` on the holder's directory.

Expected: the dump has the payment, which is in the first file. Duration: about 20 s.
"""

import os
import sys

from rollback_support import IS_CONTROL
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

ENCODED_KEY = '"YWxpY2U="'  # The key of the payment in base64.
sys.argv += [] if IS_CONTROL else ["--unfinalized"]


def list_tail_files():
    return sorted((cluster.directory / "node-2").glob("*.data"))


def append_filler():
    """Returns whether the holder has a file after the third, which is then complete."""
    request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}])
    cluster.call_with_retries("Append", request, node_ids=[0])
    return len(list_tail_files()) > 3


with DiskCluster(4, ["storage.checkpoint_mb=4"]) as cluster:
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
    assert wait_until(append_filler, 60), f"after 60 s, node 2 has only the files {list_tail_files()}"
    cluster.cut_power("node-0", "node-2")
    first_path, second_path, *_ = list_tail_files()
    assert b"alice" in first_path.read_bytes(), f"{first_path} lacks the payment"
    second_path.unlink()
    flags = ["--data-dir", cluster.directory / "node-2", "--group", 0, "--records", "--json", "--archived"]
    result = cluster.run_command("dump", *flags)
    print(result.stderr)

payment_count = result.stdout.count(ENCODED_KEY)
report_result("the dump has the payment", f"it has {payment_count} payments", payment_count > 0)
