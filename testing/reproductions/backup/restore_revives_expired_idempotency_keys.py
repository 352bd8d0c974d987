# Covered by: restore_omits_the_idempotency_keys_that_have_expired
"""A restored cluster remembers idempotency keys that had expired in its snapshot, and so drops a repeated payment.

Steps. The idempotency window is 2 s:
1. Pay 30 with the key `rent`, back up, and trim the record. Wait until the key has expired.
   Append 100 other records, and back up again.
2. Pay 30 with that key again. The cluster applies and acknowledges it, after the snapshot.
3. Restore into a new cluster, and wait as long as in step 1. Repeat the second payment, as step 6 of docs/backup.md says.

Expected: the repeat applies anew, and the balance is 60. Duration: about 50 s. --control uses another key in step 2.
"""

import sys
import time

from storage_support import StorageCluster
from support import create_payment, report_result

SECOND_KEY = b"rent-2" if "--control" in sys.argv else b"rent"
EXPIRY_WAIT_S = 20
WINDOW_FLAGS = ["--idempotency-window", "2s"]

with StorageCluster() as original, StorageCluster() as restored:
    url = original.directory / "backup"
    original.start_cluster(1, WINDOW_FLAGS)
    restored.start_cluster(1, [*WINDOW_FLAGS, "--for-restore"])
    original.call_with_retries("Append", create_payment(0, b"rent", delta=30))
    original.run_command("backup", "run", "--once", "--to", url).check_returncode()
    original.trim_to_end(0)
    time.sleep(EXPIRY_WAIT_S)
    original.append_records(0, [{"value": b"settlement"}] * 100)
    original.run_command("backup", "run", "--once", "--to", url).check_returncode()

    second_payment = create_payment(0, SECOND_KEY, delta=30)
    reply = original.call_with_retries("Append", second_payment)
    assert list(reply.balances) == [60], f"the key has not expired in the original cluster: {reply}"

    restored.run_command("backup", "restore", "--from", url).check_returncode()
    time.sleep(EXPIRY_WAIT_S)
    reply = restored.call_with_retries("Append", second_payment)
    balance = int(restored.get_value(0, b"alice"))

report_result("balance 60", f"balance {balance}, deduplicated={reply.deduplicated}", balance == 60)
