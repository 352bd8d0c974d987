# Expected failure: the fix needs format version 6 (docs/known-issues.md).
"""Before `finalize-upgrade`, a commit that waits in a paused node recreates a deleted holding cursor.

It runs late_commit_recreates_deleted_cursor.py on a cluster that $TWINLOG_0_5 has created, after the upgrade of all
processes.

Expected: no cursor exists, and the trim succeeds. Duration: about 15 s.
"""

from support import run_variant

run_variant("late_commit_recreates_deleted_cursor.py", "--unfinalized")
