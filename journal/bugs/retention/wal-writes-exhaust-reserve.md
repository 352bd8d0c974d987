# Time marks used up the space of a full disk

- **Found by:** A simulation seed on code that never landed. That seed is not traced. A scripted test shows the suspected cause.
- **Symptom:** A full disk refused appends, but its log went on growing, in the end into the space that a trim needs.
- **Cause:** A leader logged periodic time marks whatever the free space was. Without a confirmed time that is one for each
  sixteenth of the shortest configured age, in every group.
- **Fix:** While the follower's disk is full, or the leader's has a quarter of `min_free_disk_mb` left, an idle group logs one mark an hour.
  Each replica measures the time since the last one, so records still expire.
- **Test:** `idle_group_logs_no_time_marks_on_a_full_disk_and_its_records_still_expire`.
- **Cost:** A restart forgets that measurement. Without a confirmed time, records then expire later by up to an hour, as documented.
- **Regression:** The first version logged none on any full disk. A model tester showed that frequent crashes then stop retention
  (the reproduction `restarts_stop_retention_beside_full_disk`).
