# A partial outage makes a backup forget the idle times that it has offered (open)

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** After an idle period one group fails and another takes a write. Until the group returns, `restore --until` refuses the times of that period. A restore without `--until` gives that state.
- **Cause:** A round with a failed group writes `complete_until_ms = 0` to the head, and idle times need the latest snapshot to have every stored change.
- **Attempt:** None, because it was found shortly before the release. The head could keep its last time, and the idle times could end at the first change after the latest snapshot.
- **Test:** The reproduction, which is marked as an expected failure.
