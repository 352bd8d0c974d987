# The archive lacked records that a forced recovery had kept

- **Found by** a model tester, with the history checker on real processes.
- **Symptom.** After a forced recovery, statements failed for good with a gap of 99 offsets, which were committed and not lost.
- **Cause.** A new series replaced the archive from its first entry on. A trim up to the backup's earlier cursor ended that series before it had copied them again.
  That series had started before its leader had applied the recovery mark, so its first file could not name the first lost index.
- **Fix.** An interrupted series removes only the entries from the first lost index on, and a series of the same generation removes none.
  Every round stores the indexes that the leader reports, by generation, in `recovery_indexes` of the manifest, and the compaction takes them from the last file. They get no row, so the documented view is unchanged.
  The compaction of a group waits while its last series is behind the archive, because the index can still arrive, and a second recovery can still lose what the archive would keep.
  Meanwhile reads fail with "precedes a forced recovery", and `prune` keeps the log files.
- **Check.** A new archive of the tester's backup lacked the offsets 2439 to 2537. It had no gap after one more log file with the indexes of the backup's recovery marks, as the copier now writes it.
- **Limits.** Without an index, the gap and its error stay: below format version 6, or if no mark with one was committed. An archive that has the gap already does not get its records back.
- **Open.** This was found by reading the code, and has no test.
  The kept replica can have uncommitted entries before the first lost index, where the old log had committed others. If a trim passes them before any series has copied them, the archive and the view keep the lost ones.
  A fix needs the mark to name the applied index, and would leave a gap from there on. The same holds for the entries of a generation without a mark that a further recovery follows.
  Also, the simulator's check still accepts any gap in a trimmed range.
- **Tests.** The three tests `interrupted_series_…`, and `lost_index_is_stored_after_the_start_of_its_series_without_a_row`.
  The former expected failure named no index in any file. Such a backup equals one that has lost those records, so that input now expects the gap, and the test without a gap reports the index later.
