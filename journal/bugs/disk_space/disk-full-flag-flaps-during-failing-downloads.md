# The status of a follower with 0 usable bytes flapped

- **Found by:** The model that fixed the backups. One more request in each round of the copier made `retention_frees_full_disks_beside_a_running_backup` miss its precondition. So did 1 of 90 other runs.
- **Symptom:** `is_disk_full` was true for 0.3 s of every second, without end, while the follower stayed behind.
- **Cause:** A snapshot that is refused at its offer has a known size of 0, which fitted into exactly 0 usable bytes until the next small write. Sizes are whole pages, so that value is common. No download ran.
- **Failed attempt:** Keeping the shortage during a download changed nothing.
- **Fix:** A snapshot counts as at least one page. With that much space an offer is admitted, and its download shows the size.
- **Test:** `shortage_does_not_change_with_each_write_on_a_disk_with_0_usable_bytes`. The simulated test then passed 210 of 210 runs within 30 s.
