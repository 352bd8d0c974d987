# A disk stayed full of WAL files that it could have freed

- **Found by:** The simulator: `--backup --seed 1065`, and at beed5f8e `--transfers --seed 3100426` and `--histories --seed 3100729`. Later changes made the last two pass by chance.
- **Symptom:** A follower with a whole reserve file repeated a manifest or a checkpoint without end, and its groups stayed on one copy.
- **Cause:** The reserve file gave space only for what a write frees in data files, or after a trim.
  - A manifest that lacked space did not count the WAL files that it frees.
  - A checkpoint without a trim counted as freeing nothing. That was true of a WAL with one copy, and format version 6 has two.
- **Fix:** The manifest counts its WAL files. A repeated checkpoint gets the space if its segments fit without it, and the disk is then no longer full, so that the reserve file grows back.
  Applied to beed5f8e, that makes 3100426 pair. 3100729 then ends its first full state, but [not its second](../testing/seeds-that-miss-a-time-bound.md).
- **Failed attempt:** Without the condition that the segments fit, a program that takes all free space also took the reserve, in `reserve_outlasts_small_writes_and_a_blocked_checkpoint_without_a_trim`.
- **Cost:** None measured. Such a checkpoint fails twice before it gets the space, which takes 2 s.
- **Tests:** `manifest_that_frees_the_wal_gets_space_of_the_reserve_file` and `checkpoint_without_a_trim_gets_space_of_the_reserve_file_only_if_it_ends_the_full_state`.
