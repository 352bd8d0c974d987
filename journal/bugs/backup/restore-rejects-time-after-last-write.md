# A restore rejected a time after the last write of an idle cluster

- **Found by:** A model tester that tried other systems' public bug reports on 0.5.0.
- **Symptom:** "The backup has no snapshot at" a time through which it had run. `prune` failed on a cluster that was idle for longer than its age.
- **Cause:** An idle cluster gets no seals, and only the copier's memory had the time of its last round.
- **Fix:** Each round stores that time in `head.json`. A time up to it selects the last snapshot, if that has every stored change.
- **Rejected:** Sealing an idle cluster, which adds an entry to every group and a file to every partition for each round.
- **Cost:** One write of a head for each partition and round of an idle cluster.
- **Tests:** `time_of_an_idle_period_selects_the_last_snapshot`, and the reproduction.
