# A revoked CA in a chain did not revoke a CA of the file below it

- **Found by:** A model-run test of the changes after 0.5.0.
- **Symptom:** The CA file had an issuing CA and the root's list, but not the revoked policy CA between them. A client that sent the policy CA still appended.
- **Cause:** Since the check required only a path of unrevoked certificates, it dropped the listed one and found a shorter path to the issuing CA. Revocation followed only issuers in the file.
- **Fix:** At first, revocation also followed the chain's certificates. A client could [omit them](omitted-revoked-ca-keeps-access.md), and the fix of that has replaced this one.
- **Tests:** `revoked_intermediate_outside_the_ca_file_revokes_the_cas_of_the_file_below_it`, and the script `revoked_ca_above_trusted_ca_keeps_access`.
