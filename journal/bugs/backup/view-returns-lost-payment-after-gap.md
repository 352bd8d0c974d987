# The view of a backup returned a lost payment

- **Found by** a model tester of the backup's fixes, with `view_returns_lost_payment_after_gap.py`.
- **Symptom.** A group was recovered and trimmed between two runs. The documented view listed a payment that the recovery had lost.
- **Cause.** The view ends a series at the first row of the next one, which compaction had moved beyond the loss.
- **Fix.** The recovery mark has the first index of its generation. If the next series lacks that index, its first file gets a row of the kind `recovery` there, so the view is unchanged.
  The mark's logical time would not do, because a kept and a lost entry can share it.
  The state keeps that index of each earlier recovery too, because several can precede the next run.
- **Cost.** Format version 6, and about 20 bytes of state for each recovery.
- **Before `finalize-upgrade`.** No fix is possible for a recovery by 0.5.0. A later release could keep the index in a cursor, which was not built. The stored formats must stay readable for 0.5.0, and have no such index once compaction has dropped the epochs. A group that has lost a copied payment
  and one that has kept and then trimmed it can have the same log, so the copier gets the same replies. `view_returns_lost_payment_before_finalization` is expected to fail.
- **Tests.** The reproduction, as a smoke test and with `--twice`, and `state_keeps_the_first_lost_index_of_each_recovery`.
