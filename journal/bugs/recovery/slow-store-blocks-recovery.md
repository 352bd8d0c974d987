# A slow store kept `recover` from starting

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** At a round trip of 1.1 s the command always refused, where 0.3.0 recovered.
- **Cause:** The check of the store that this pass added before a recovery had a fixed timeout of 3 s for three calls.
- **Fix:** The check gets the command's `--timeout`, up to 30 s.
- **Tests:** The script of this name.
- **Cost:** A kept node of an earlier release still uses 3 s.
