# The archive lacked records that a forced recovery had kept

- **Found by** a model tester, with the history checker on real processes.
- **Symptom.** After a forced recovery, statements failed for good with a gap of 99 offsets, which were committed and not lost.
- **Cause.** A new series replaced the archive from its first entry on. A trim up to the backup's earlier cursor ended that series before it had copied them again.
- **Fix.** The copier names each first lost index, and an interrupted series removes only the entries from there on. A series of the same generation removes none.
- **Open.** A series that starts before its leader has logged the recovery names no index, and still leaves the gap. The records stay in the archive's files, and an earlier index names them.
  The next series could name the index if the previous one is empty, and the compaction could look ahead for it. Otherwise that index would cut the documented view.
- **Test.** `interrupted_series_removes_no_record_that_the_cluster_has_kept`, and the expected failure `interrupted_series_without_a_lost_index_leaves_no_gap`.
