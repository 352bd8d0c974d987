# A restore declined the repeat of an acknowledged capture

- **Found by:** A model tester that followed the manual.
- **Symptom:** `HOLD_NOT_OPEN`, and the merchant got nothing.
- **Cause:** Holds kept their deadlines through the outage, and the manual gave no order for the repeats.
- **Fix:** `Open` logs the outage as a step of the group time, so a hold has at least the time that it had left at the snapshot. The manual gives the order. See [group-time.md](../../ledger/group-time.md).
- **Cost:** An application must repeat a capture within that time after the restore.
- **Tests:** `restored_hold_keeps_its_remaining_time`.
