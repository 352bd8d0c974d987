# A recovery ignored a running member that the metadata did not list

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** After a rebuild from an outdated cache, the plan never named the node that had 20 more records.
- **Cause:** A member without a report counted as absent.
- **Fix:** It must be added again or attested.
- **Tests:** `member_that_the_metadata_does_not_list_needs_an_attestation`, and the script of this name. The simulated operator
  attests the nodes that it has removed.
- **Cost:** A removed node that an old log still names needs `--stopped-node` too.
