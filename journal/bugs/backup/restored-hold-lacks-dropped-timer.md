# A restored hold does not expire if the original has dropped its timer (open)

- **Found by:** A model tester of the backup.
- **Symptom:** Both copies of a block with a hold and its timer were corrupt after the backup had stored it. In the restored cluster the hold stayed open after its deadline.
- **Cause:** The original takes a lost timer from its queue. The restore replays the intact timer, and then its removal.
- **State:** No money is wrong, and no capture succeeds after the deadline. A capture or a void of the hold starts a new timer.
- **Options, compared on paper:** The restore cannot add a timer, because records keep their offsets. The counts of holds and timers do not show the case, because a capture leaves its timer.
  A scan of all holds after each restore reads every group again. A record that marks the drop needs a new format, and a search like that of a write-off. None was built.
- **Test:** `restored_hold_lacks_dropped_timer`, which is expected to fail.
