# The plan of `recover` did not name damage of the kept replica

- **Found by:** Model testers of passes 2 and 3.
- **Symptom:** The plan said "at risk from offset 298 on", and the offsets 0 to 88 were then lost.
- **Cause:** It used only the replica's end offset.
- **Fix:** It prints each lost range. With unrepaired damage it warns, and puts every offset at risk. It is printed again if the
  verification changes either. With an attested node, whose disk could repair it, new damage fails the command instead.
- **Tests:** `plan_names_the_offsets_that_the_kept_replica_has_lost`, and the script of this name.
