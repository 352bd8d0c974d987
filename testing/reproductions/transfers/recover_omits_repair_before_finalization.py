# Expected failure: the fix needs format version 6 (docs/known-issues.md).
"""Before `finalize-upgrade`, `cluster recover` exits with 0 without a repair while the only payee is unavailable.

It runs recover_succeeds_while_only_payee_is_unavailable.py on a cluster that $TWINLOG_0_5 has created, after the
upgrade of all processes.

Expected: `cluster recover` fails, or the trial balance is 0. Duration: about 50 s.
"""

from support import run_variant

run_variant("recover_succeeds_while_only_payee_is_unavailable.py", "--unfinalized")
