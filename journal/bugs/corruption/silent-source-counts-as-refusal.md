# A repair that got no answer counted toward a salvage

- **Found by:** A model tester of pass 2, by reading. It was repeated in a storage test in pass 3.
- **Symptom:** After three timeouts of 60 s, a replica gave up a missing file, although no source had said that it lacks it.
- **Cause:** A timeout counted as a refusal. It also ran while the repair waited behind other downloads, and had sent no request.
- **Fix:** Only the time with an open request counts. After a timeout the next source is asked, and a silent source counts as an
  unreachable one. A repair for which the disk has no space still counts as refused, because only a salvage lets compaction run.
- **Tests:** `silent_source_counts_as_unreachable_and_not_as_a_refusal`, and `next_source_takes_over_from_a_silent_one`.
