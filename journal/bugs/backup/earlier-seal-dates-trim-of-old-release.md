# The seal of an earlier snapshot dated a trim or a cursor of 0.5.0

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** `restore --until` lacked records that were trimmed 1 s after that time, or had a cursor that was committed later.
- **Cause:** The copier took any preceding seal for the command's own, but 0.5.0 logs none in a group without a cursor.
- **Fix:** One seal counts only if the commands before it show a cursor or format version 6. Otherwise it takes two equal seals, which a leader now logs in a group whose log shows neither.
- **Cost:** A further seal for each trim, expiry or cursor commit in such a group. The copier starts each file without that knowledge, so among the entries from before its first run, or
  while its cursor was deleted, it can also withdraw the times from a file's first cursor commit or trim to the next entry.
- **Tests:** `single_seal_dates_no_command_of_a_group_without_a_cursor`, and the reproduction.
