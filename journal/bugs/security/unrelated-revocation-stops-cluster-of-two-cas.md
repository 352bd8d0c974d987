# An unrelated revocation stopped a cluster whose servers had two issuing CAs

- **Found by:** A model tester of the fix for the own CA. No release had the bug.
- **Symptom:** After any entry in the root's list, the nodes rejected each other and the witness, if the CA file lacked the CA between the root and their two issuing CAs.
- **Cause:** [That fix](own-unlinked-ca-keeps-revoked-ca-trusted.md) kept only the own issuing CA trusted.
- **Fix:** The CAs with the same issuer name and authority key identifier stay trusted too, since the same entry would revoke all of them.
- **Cost:** Servers below different missing issuers still reject each other. Without key identifiers, a rekeyed issuer counts as the same one.
- **Test:** `cas_with_the_issuer_of_the_own_ca_stay_trusted_without_that_issuer`.
