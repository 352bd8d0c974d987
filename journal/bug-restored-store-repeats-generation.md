# A generation repeated after a restore of the store

- **Found by:** A lead of pass 2, reproduced in pass 3.
- **Symptom:** Both disks were lost twice, and the store was restored in between. Two histories had generation 2.
- **Cause:** No node on an empty disk can detect the restore, and only a rebuild made `recover` use its time as the generation.
- **Fix:** It also uses the time if the kept log is empty, old or retired. An earlier recovery would have retired any
  other replica whose disk was in use.
- **Tests:** `generation_is_the_time_unless_the_kept_replica_rules_out_an_earlier_recovery`, and the script of this name.
- **Remains** if the restore is neither detected nor declared, and the next recovery keeps a disk that was attested as stopped or was
  replaced (`attested_node_repeats_generation` and `replaced_disk_repeats_generation`, expected to fail).
  Using the time in every recovery would close that. It was not tried, because many tests and scripts expect generation 2.
