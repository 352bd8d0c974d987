# Expected failure: the fix needs format version 6 (docs/known-issues.md).
"""Before `finalize-upgrade`, a backup misses a retention limit that is raised and lowered between two rounds.

It runs backup_omits_setting_between_two_runs.py on a cluster that $TWINLOG_0_5 has created, after the upgrade of all
processes.

Expected: the restore rejects a cluster with the lower limit. Duration: about 20 s.
"""

from support import run_variant

run_variant("backup_omits_setting_between_two_runs.py", "--unfinalized")
