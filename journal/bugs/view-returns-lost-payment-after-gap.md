# The view of a backup returned a lost payment

- **Found by** a model tester of the backup's fixes, with `view_returns_lost_payment_after_gap.py`.
- **Symptom.** A group was recovered and trimmed between two runs. The documented view listed a payment that the recovery had lost.
- **Cause.** The view ends a series at the first row of the next one, which compaction had moved beyond the loss.
- **Fix.** The recovery mark has the first index of its generation. If the next series lacks that index, its first file gets a row of the kind `recovery` there, so the view is unchanged.
  The mark's logical time would not do, because a kept and a lost entry can share it.
- **Cost.** Format version 6. After several recoveries between two runs, only the last one is known.
- **Tests.** The reproduction, as a smoke test.
