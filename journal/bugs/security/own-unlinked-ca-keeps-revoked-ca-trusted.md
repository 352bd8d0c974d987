# The exception for a node's own CA applied to every CA without its issuer

- **Found by:** a model tester, before the release (`own_unlinked_ca_keeps_revoked_ca_trusted`).
- **Symptom:** Clients below a revoked CA kept their access on running nodes, if the CA file also lacked the issuer of the nodes' CA.
- **Cause:** `MissingIssuerPolicy::TrustCa` kept all CAs trusted whose missing issuer a list may revoke.
- **Fix:** It keeps only the lowest such CA of the process's own chain.
- **Cost:** With such a file, nodes whose certificates have such CAs of [different issuers](unrelated-revocation-stops-cluster-of-two-cas.md) reject each other until the issuers are added.
- **Test:** `only_the_own_ca_stays_trusted_without_its_issuer`.
