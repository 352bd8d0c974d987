# A follower whose unapplied entries filled its disk never paired again

- **Found by:** The simulator, in about 1 of 40,000 seeds (14029, 2070211 and 5002260 at their commits). Those seeds were not
  traced. The scripted test has their symptom.
- **Symptom:** After a trim of the whole log, a former leader stayed `disk full` and refused every snapshot.
- **Cause:** An unapplied entry counts about ten times its size: in the memtable, the manifest, its successor and the reserve file.
  A full follower gets no entry that would replace it, and after a trim no commit index either.
- **Fix:** The summary in a refused offer shows which entries are committed and which can never be. The follower applies the
  former and removes the latter.
- **Failed attempt:** Crediting that space to the snapshot's admission. The download then used space that was not free yet, and 4 of 7
  sizes of the entry still failed.
- **Tests:** `trim_frees_a_former_leader_whose_unapplied_entries_fill_its_disk`, and the model's scenario `refused-snapshot`.
