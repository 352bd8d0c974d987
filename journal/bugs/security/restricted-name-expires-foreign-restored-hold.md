# A restricted name expired another's restored hold

- **Found by:** A model tester of the fixes of 0.6.0.
- **Symptom:** After a restore, a name on `loyalty/` asked for a hold with the ID of an overdue hold on `card/`. That hold expired, and its repeated capture got `HOLD_NOT_OPEN`.
- **Cause:** A new hold expires an overdue one with its ID, and only a capture or a void carried the caller's prefixes.
- **Fix:** A new hold carries them too, and gets `HOLD_EXISTS` if the old hold's key is outside them. The node charges them to the caller's buffer.
- **Still open:** By reading, a name with `read` and `credit` on a key can still expire that key's overdue holds, by an `add` with a high `minimum`. An honest repeat of such an `add` needs that.
- **Tests:** `new_hold_expires_no_overdue_hold_outside_its_prefixes`, `new_hold_carries_the_prefixes_of_the_holds_that_its_caller_may_end`, and the script `restricted_name_expires_foreign_restored_hold`.
