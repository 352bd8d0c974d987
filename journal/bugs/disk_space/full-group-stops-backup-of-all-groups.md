# One full pair stopped the backup and the snapshots of all groups

- **Found by:** A model tester of the [admission rule](../../storage/space-admission.md), whose first version had caused it.
- **Symptom:** After credits had flowed into a group with two full disks, `scan --all` failed, and the backup restored no later time.
- **Cause:** Deliveries and seals had the same limit, a quarter of `min_free_disk_mb`. Deliveries reached it, and the backup's rounds then used up the 64 further seals.
- **Fix:** Seals may take all free space outside `reserve`, which has what a trim needs. After that the groups of a node share 4,096, without a limit of 64 for each.
- **Cost:** A disk that another program keeps at 0 bytes still stops the snapshots in the end, unless the group's other disk has space. Before the rule, seals used up `reserve`, and then no trim worked.
- **Tests:** `seals_continue_after_deliveries_have_taken_their_space`, and the reproduction `full_group_stops_backup_of_all_groups`.
