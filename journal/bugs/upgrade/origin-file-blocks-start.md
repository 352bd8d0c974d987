# A node exited if it could not write the origin of its restart marker

- **Found by:** a model tester of the fixes of 0.6.0.
- **Symptom:** On a full tmpfs, an upgrade from 0.5.0 failed at each start.
- **Cause:** Errors on [that file](../rollback/reverted-follower-wins-alone.md) were fatal.
- **Fix:** They are logged once. The next start then counts as a reboot.
- **Tests:** `unwritable_origin_of_the_restart_marker_makes_a_restart_a_reboot`, and the reproduction.
