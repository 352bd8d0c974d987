# A controller without the client network moved leaders onto its own node

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** With two nodes, the groups of the healthy one became unreachable too.
- **Cause:** A controller that reached only itself took its peers for unreachable.
- **Fix:** It acts only if it reaches a majority, counts every silent node toward a rack failure, and ignores a failed call to
  itself.
- **Tests:** `controller_that_reaches_no_majority_changes_nothing`, and the script of this name.
