# A backup from a leader of 0.5.0 withdrew the snapshots before a recovery

- **Found by** a model tester of upgrades, with `backup_of_old_leader_drops_earlier_snapshots.py`. No release had the bug.
- **Symptom.** After a forced recovery, the times from the start of a page to the end of the old series were no longer restorable.
- **Cause.** The copier assumed that a page starts at the change of the generation. Only a leader of 0.6.0 ends its pages there.
- **Fix.** If the page has the mark of the recovery, that gives the position.
- **Cost.** None. Such a page without a mark still excludes its times from its start.
- **Test.** `page_that_spans_a_recovery_loses_only_the_times_at_its_mark`.
