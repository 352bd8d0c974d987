# The status of a follower without space flaps during its failing downloads (open)

- **Found by:** The model that fixed the backups. One more request in each round of the copier made `retention_frees_full_disks_beside_a_running_backup` miss its precondition, with one small disk and seed 0.
- **Symptom:** `is_disk_full` was true for 0.3 s of every second, without end, while the follower stayed behind.
- **Cause:** The follower had stopped at exactly 0 spare bytes, and by the status it started and gave up a snapshot each second. `lacks_space_for_snapshot` is false during a download.
- **Attempt:** None. The request was needless and is gone, so no test shows this now. Any other change of that timing can expose it again.
