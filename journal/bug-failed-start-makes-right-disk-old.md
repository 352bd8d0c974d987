# One failed start makes a survivor's right disk old after a wrong one has run

- **Found by:** a model tester of pass 1.
- **Symptom:** The next start has `disk_status=RolledBack`.
- **Cause:** `record_start` clears the diverged history at once, and the wrong disk's marker stays until the first flush.
- **Fix:** Open, not tried. Clear the marker together with the history.
- **Test:** The reproduction of this name, which is expected to fail.
