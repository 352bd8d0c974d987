# Every local user could read a backup

- **Found by:** A model tester that tried other systems' public bug reports.
- **Symptom:** With the umask 022, `backup run` created modes 755 and 644.
- **Cause:** It left the modes to the umask.
- **Fix:** A new backup directory has mode 0700. New files and subdirectories give other users no access, which also covers a directory that existed.
- **Cost:** A reader under another user needs the group. Existing files keep their modes.
- **Test:** `other_users_cannot_read_a_backup`
