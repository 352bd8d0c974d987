# A generation repeated after a restore of the store

- **Found by:** A lead of pass 2, reproduced in pass 3.
- **Symptom:** Both disks were lost twice, and the store was restored in between. Two histories had generation 2.
- **Cause:** No node on an empty disk can detect the restore, and only a rebuild made `recover` use its time as the generation.
- **Fix:** It also uses the time if the kept log is empty, old or retired. An earlier recovery would have retired any
  other replica whose disk was in use.
- **Tests:** `generation_is_the_time_for_every_kept_replica`, and the script of this name.
- **Follow-up:** That missed disks that were attested or replaced (`attested-node-repeats-generation.md`).
