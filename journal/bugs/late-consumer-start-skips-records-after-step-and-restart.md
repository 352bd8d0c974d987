# A late consumer skips records after a step of the clocks and a restart of its leader (open)

- **Found by:** A model tester of the fixes to the clients.
- **Symptom:** A consumer with `last_records` missed 20 of 21 records that were appended after its start.
- **Cause:** Its group answered late, so it started at a time. All clocks had stepped forward meanwhile, and the leader's restart had lost the samples that show a step.
- **State:** Not tried. The time marks have the step, and `list_age_bounds` could send it in this case too.
- **Test:** The script of this name, which is expected to fail.
