# A returning holder deleted the only copy

Found by a model tester of the operator's tools. A holder that had missed a forced recovery deleted its tail within a minute, and `dump` never showed it.

Cause: any later generation deleted a tail, whether or not the recovery had appended it.

Fix: it [stays as an archive](../../protocol/deletion-of-tails.md), which the status lists, `dump --archived` prints and `delete-archive` removes. Cost: it takes tail budget until then.
The script now names the stopped holder in `--stopped-node`, without which the recovery is refused.

Test: `tail_stays_as_an_archive_unless_the_forced_recovery_has_appended_it`. Script: `returning_holder_deletes_only_copy.py`.
