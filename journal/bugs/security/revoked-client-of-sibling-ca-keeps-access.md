# The list of one CA was not applied beside a sibling CA

- **Found by:** A model tester of the fixes of 0.6.0.
- **Symptom:** The CA file had two issuing CAs without their root. After the clients' CA had revoked a certificate, that client kept its access, and no process could start.
- **Cause:** The [check for a missing issuer](omitted-revoked-ca-keeps-access.md) took a sibling for a possible issuer of the common root. The node's own CA was then no anchor, so the node kept its previous file.
- **Fix:** Every CA below the missing issuer is exempt. If a file would still exclude the own certificate, the process keeps its anchors and applies the lists, so a rejection never admits more than the lists do.
- **Tests:** `list_of_a_sibling_ca_applies_and_leaves_the_other_one_trusted`, `list_applies_although_the_own_certificate_needs_a_ca_whose_issuer_it_may_revoke`, and the script `revoked_client_of_sibling_ca_keeps_access`.
