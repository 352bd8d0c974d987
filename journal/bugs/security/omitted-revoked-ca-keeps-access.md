# A client kept its access by omitting a revoked CA from its chain

- **Found by:** A model-run test of the changes after 0.5.0.
- **Symptom:** The CA file had an issuing CA and the root's list, but not the revoked policy CA between them. A client that sent only the issuing CA still appended.
- **Cause:** Nothing linked the serial number in the list to the issuing CA, which stayed a trust anchor.
- **Fix:** A file is rejected if one of its lists may revoke the missing issuer of one of its CAs. Rejection alone would leave a running process with its previous file, which trusts that CA. So that process also loads the lists, and drops the CA as an anchor. Lists that cannot concern the issuer are exempt: empty ones, the issuer's own, those of CAs below that issuer, and those of a CA with a path length below 2. A key that the TLS library lacks, such as P-521, now counts like an unsupported algorithm: its root is recognized by name, and its list is rejected with that cause.
- **Cost:** Such a file needs the missing certificates before the next start.
- **Tests:** `revoked_intermediate_outside_the_ca_file_revokes_the_cas_of_the_file_below_it`, `list_that_may_revoke_a_missing_issuer_is_rejected_at_the_start` and `list_of_an_unsupported_key_is_rejected_with_that_cause`, which all failed before, and the script `omitted_revoked_ca_keeps_access`.
