# A mistyped `--dir` or endpoint turned the endpoint check off

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** The command edited the store that the variables named.
- **Cause:** Every error in resolving the endpoints counted as no endpoints.
- **Fix:** Only the absence of both flags does.
- **Tests:** `invalid_selection_of_a_cluster_edits_no_store`, and the script of this name.
