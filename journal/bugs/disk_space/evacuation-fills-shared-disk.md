# An evacuation filled a disk that several nodes share

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The free space of the surviving rack fell from about 24% to 2 to 5%.
- **Cause:** The planner gave each node the whole free space of the file system.
- **Fix:** A node reports a hash of the kernel's boot ID and its directory's device, and the planner keeps one account for each.
- **Cost:** Directories with separate quotas on one file system count as one disk, so fewer groups move. Subvolumes of btrfs, and
  nodes of 0.5.0, count as separate disks.
- **Tests:** `colocation_leaves_a_quarter_of_a_shared_disk_free`, `only_directories_on_one_file_system_have_the_same_id`, and the
  reproduction `evacuation_fills_shared_disk`.
- **Changed script:** The second copy of the WAL left only 11% to 20% free before the evacuation, not 27%, so nothing moved and the script could fail by its appends alone.
  It now resizes the disks to 27% free. Release 0.5.0 still fails it, with 2%.
