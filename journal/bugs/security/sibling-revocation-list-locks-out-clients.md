# The list of one CA locked out the clients of a sibling CA

- **Found by:** A model tester of the fixes of 0.6.0.
- **Symptom:** With the same file, the revocation of a node's certificate gave every client `UnknownCA`.
- **Cause:** [The same](revoked-client-of-sibling-ca-keeps-access.md), with the list of the nodes' own CA.
- **Fix:** The same.
- **Still open:** The list of an unrelated CA without a path length still has this effect, because the file cannot show that it is unrelated. Adding the missing issuers ends it.
- **Tests:** `list_of_a_sibling_ca_applies_and_leaves_the_other_one_trusted`, and the script `sibling_revocation_list_locks_out_clients`.
