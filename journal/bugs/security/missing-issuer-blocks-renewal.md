# A process with a missing issuer ignored its renewed certificate

- **Found by:** A model tester of the clients and of security.
- **Symptom:** The clients below a revoked CA kept their access after all servers had got certificates of the root.
- **Cause:** A reload rejected the whole set of files, and its fallback kept the previous certificate and the trust that this needed.
- **Fix:** A running process applies the same rule to a new certificate as to the previous one, and warns that a restart would fail.
- **Cost:** None.
- **Test:** `renewal_beside_a_missing_issuer_applies_and_ends_the_trust_in_the_former_ca`, and the script of this name.
