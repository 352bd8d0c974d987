# Two forms of a key identifier made sibling CAs distrust each other

- **Found by:** A model tester of the clients and of security. No release had the bug.
- **Symptom:** An unrelated revocation stopped a cluster whose CA file lacked the issuer of its two CAs.
- **Cause:** [The exception](unrelated-revocation-stops-cluster-of-two-cas.md) compared the whole extension, which can also name the issuer's certificate.
- **Fix:** It compares only the key identifiers, if both certificates have one.
- **Cost:** None.
- **Test:** `cas_with_the_issuer_of_the_own_ca_stay_trusted_without_that_issuer`, and the script of this name.
