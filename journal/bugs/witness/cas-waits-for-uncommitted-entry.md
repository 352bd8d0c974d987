# One lost CAS disk just after another process's restart stopped the service

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** All three processes waited for an entry that none had, although two directories held every committed write.
- **Cause:** A starting process requires the highest log of any report, even an uncommitted one, and never lowered that bound.
- **Fix:** The message names a `--trust-directory` ID with which the operator ends the wait, instead of declaring the store lost.
  Pass 1 also lowered the bound automatically if no process had rebooted. Pass 2 removed that, and stores the bound at every
  admission. In a second execution, the entry was committed with a follower that was then restored with its marker. All three
  processes have the same state in both, so lowering the bound would lose a confirmed write.
- **Tests:** `admission::processes_wait_for_an_entry_that_none_has_until_their_directories_are_attested`, and the reproduction
  `cas_waits_for_uncommitted_entry`, which now takes the runbook's step.
- **Cost:** That step, after the loss of a disk between a restart and the next election.
