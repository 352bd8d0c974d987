# The plan of `recover --stopped-node` missed undetected damage

- **Found by:** a model tester of pass 3.
- **Symptom:** It said "at risk from offset 298", and offset 10 was lost, although the attested node's disk had it.
- **Cause:** The command read the kept replica only before it retired another.
- **Fix:** It also reads it if a node is attested. New damage then fails the command, and the next plan names it.
- **Tests:** `kept_replica_is_verified_unless_the_other_is_known_to_be_empty`, and the script of this name, which now also requires
  that the second run succeeds.
- **Cost:** The groups stay unavailable until their kept replicas are read, at the rate of a transfer. `--dry-run` reads nothing.
