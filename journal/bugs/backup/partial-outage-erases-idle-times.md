# A partial outage made a backup forget the idle times that it had offered

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** After an idle period one group failed and another took a write. Until the group returned, `restore --until` refused the times of that period.
- **Cause:** A round with a failed group wrote `complete_until_ms = 0` to the head, and idle times needed the latest snapshot to have every stored change.
- **Fix:** The head keeps its time, unless that is ahead of the copier's clock. The idle times end before the first stored change after the latest snapshot, and before a recovery that is not copied.
- **Cost:** In that state, `verify` and `restore` read the files up to that change. A base, a new series or a change of the settings during the outage still ends the idle times.
- **Tests:** `idle_times_stay_selectable_while_one_group_is_down_and_another_changes`, and the reproduction.
