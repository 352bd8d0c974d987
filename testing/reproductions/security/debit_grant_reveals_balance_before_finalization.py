# Expected failure: the fix needs format version 6 (docs/known-issues.md).
"""Before `finalize-upgrade`, a name with only the grant debit finds an exact balance from its refused appends.

It runs debit_grant_reveals_balance.py on a cluster that $TWINLOG_0_5 has created, after the upgrade of all processes.

Expected: the balance stays unknown, or the attempts change the account. Duration: about 10 s.
"""

from support import run_variant

run_variant("debit_grant_reveals_balance.py", "--unfinalized")
