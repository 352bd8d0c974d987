# On a slow store, the status showed some solo groups as unavailable

- **Found by:** The script `storm_discards_successful_fences` in pass 3, once its faults applied to node records.
- **Symptom:** Of 4,000 solo groups, up to 40 at a time were reported as unavailable for a moment.
- **Cause:** The time in which entries waited for the node's record counted as a stalled commit as soon as the replica had a write in progress.
- **Fix:** That wait resets the timer.
- **Test:** The last step of that script. Since [a solo group without the witness is unavailable](../recovery/solo-group-without-witness-counts-as-available.md), it requires `solo` only for
  the first 3 s and after the outage, with the same leaders and no further CAS. No solo leader may report `commit_stalled` in between, which a second reader asked for.
  The first version of that check failed, because it also counted the former leaders of the losing rack.
