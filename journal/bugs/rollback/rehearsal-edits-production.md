# A rehearsal with `--dir` changed the production cluster

- **Found by:** A model tester of pass 1.
- **Symptom:** With the variables of the deployment guide set, `cluster retention --dir LOCAL` deleted production's records, and
  `remove-node` removed its node.
- **Cause:** The variables for the store and TLS overrode `--dir`, and the command never asked the nodes of `--dir`.
- **Fix:** With `--dir`, the arguments are parsed without those variables, unless they name the local cluster's own external
  store. Independently, a command refuses a store that lists none of its endpoints.
- **Tests:** `directory_takes_precedence_over_the_variables_of_another_cluster`, and the script of this name.
