# Expected failure: the fix needs format version 6 (docs/known-issues.md).
"""Before `finalize-upgrade`, a step of the clocks and a restart make a consumer with `last_records` skip records.

It runs late_consumer_start_skips_records_after_step_and_restart.py on a cluster that $TWINLOG_0_5 has created, after
the upgrade of all processes.

Expected: the consumer gets all 21 records. Duration: about 30 s.
"""

from support import run_variant

run_variant("late_consumer_start_skips_records_after_step_and_restart.py", "--unfinalized")
