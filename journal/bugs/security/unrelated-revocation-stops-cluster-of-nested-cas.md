# An unrelated revocation stopped a cluster with nested CAs

- **Found by:** A model tester of the clients and of security. No release had the bug.
- **Symptom:** The nodes rejected the witness after any entry in the root's list, if their CA was below the one whose issuer the CA file lacked.
- **Cause:** [The exception](unrelated-revocation-stops-cluster-of-two-cas.md) compared the issuer of the lowest CA, which was not the missing one.
- **Fix:** It starts at the highest CA above the own certificate, and covers the whole subtrees of its siblings.
- **Cost:** None.
- **Test:** `all_cas_below_the_missing_issuer_stay_trusted_if_the_own_one_is_nested`, and the script of this name.
