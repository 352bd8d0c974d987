# A new hold outlasted its timeout until the end of a restore was recorded

- **Found by:** The model that fixed [the command's exit status](witness-outage-after-restore-stops-hold-expiry.md). No release had the bug.
- **Symptom:** An application that started before the command had ended could capture a hold of 2 s much later.
- **Cause:** An open group accepts calls while its time still stands.
- **Fix:** It refuses a new hold with `OVERLOADED` meanwhile. Other calls stay allowed, because the repair and the wait for pending credits need them.
- **Cost:** No new hold in a witness outage at the end of a restore.
- **Test:** `new_hold_waits_until_the_time_of_a_restored_group_runs`.
