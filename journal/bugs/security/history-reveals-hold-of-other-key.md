# A key's history could show the hold of another key

- **Found by:** A model tester, from reading. It was not shown on processes.
- **Symptom:** A name that may read one key could get another key's hold as `new_hold`.
- **Cause:** `build_change` takes the next hold record of the command, and the filter of replies did not check the holds of a change.
- **Fix:** The filter omits each hold whose key the caller may not read.
- **Cost:** None.
- **Test:** `history_omits_the_holds_of_other_keys`
