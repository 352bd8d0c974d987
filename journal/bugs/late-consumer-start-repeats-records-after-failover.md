# A late consumer repeats old records after a clock correction and a failover (open)

- **Found by:** A model tester of the fix for late consumers.
- **Symptom:** With `last_records = 0`, it got records from 20 s before its start. Nothing is skipped.
- **Cause:** The timestamps are in the future, and the new leader had lagged or restarted, so its [samples](late-consumer-start-skips-records-after-clock-step.md) are too low or missing.
- **State:** Not tried. A leader could log a time mark every second while its timestamps are in the future.
- **Test:** The script of this name, which is expected to fail.
