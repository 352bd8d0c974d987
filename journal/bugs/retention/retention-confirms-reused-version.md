# A reused metadata version counted as the confirmation of a limit

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** The command exited with 0 while both nodes applied another limit.
- **Cause:** It compared only versions.
- **Fix:** The status has the policy that the node applies, and the command compares that.
- **Tests:** The script of this name.
