# The simulator's check of retention ignored a late move

- **Found by:** simulator seed 10018973 at `8aa1ea6f`. The product was right.
- **Symptom:** A group did not trim its old records within 12 s.
- **Cause:** The check expected a trim of all records that the pair had in segments. The group then moved, and its new leader had them in
  memory, where retention does not see them. It trimmed after its first checkpoint, 23 s after the move.
- **Fix:** The bound is unchanged for the records that the current leader has in segments. The others must go within the ten minutes of a checkpoint.
- **Test:** That seed passes with the new check at that commit. A scripted move ended too early to show it.
