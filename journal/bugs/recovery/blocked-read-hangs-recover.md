# A blocked read of the kept replica made `recover` hang

- **Found by:** A lead of 0.4.0, reproduced by the script of this name.
- **Symptom:** `recover --stopped-node --timeout 5s` was still running after 45 s.
- **Cause:** A verification in progress extends the timeout, because a large replica takes long to read.
- **Fix:** The command fails, with nothing changed, once the kept node reports a file operation that has taken longer than the timeout.
- **Test:** The script. Its control refutes the other half of the lead: a lasting `EIO` counts as corruption, so the first run reports a
  changed plan, and the second recovers the group. A lack of memory or descriptors fails the command on purpose, since the data may be intact.
