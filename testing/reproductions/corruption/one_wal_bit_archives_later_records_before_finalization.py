# Expected failure: the fix needs format version 6 (docs/known-issues.md).
"""Before `finalize-upgrade`, one corrupt bit in the WAL of each replica takes all later records out of the group.

It runs unique_wal_damage_archives_later_records.py on a cluster that $TWINLOG_0_5 has created, after the upgrade of all
processes.

Expected: the last record is readable. Duration: about 30 s.
"""

from support import run_variant

run_variant("unique_wal_damage_archives_later_records.py", "--unfinalized")
