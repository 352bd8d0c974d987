# Expected failure: the fix needs format version 6 (docs/known-issues.md).
"""Before `finalize-upgrade`, a restricted name takes the idempotency key and the hold ID of another name.

It runs shared_idempotency_keys_and_hold_ids.py on a cluster that $TWINLOG_0_5 has created, after the upgrade of all
processes.

Expected: the payment and the hold of the other name are applied. Duration: about 10 s.
"""

from support import run_variant

run_variant("shared_idempotency_keys_and_hold_ids.py", "--unfinalized")
