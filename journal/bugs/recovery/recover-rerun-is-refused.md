# An interrupted `recover --group` could not be repeated

- **Found by:** A model tester of pass 1.
- **Symptom:** The whole command was refused once its first group had paired.
- **Cause:** One available group refused all.
- **Fix:** The command omits the groups whose current generation the kept replica has started and that have a second replica
  again, unless no group would remain.
- **Tests:** `repeated_command_omits_only_the_groups_that_it_has_recovered`, and the script of this name.
