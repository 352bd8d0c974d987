# A revoked CA in a chain did not revoke a CA of the file below it

- **Found by:** A model-run test of the changes after 0.5.0.
- **Symptom:** The CA file had an issuing CA and the root's list, but not the revoked policy CA between them. A client that sent the policy CA still appended.
- **Cause:** Since the check required only a path of unrevoked certificates, it dropped the listed one and found a shorter path to the issuing CA. Revocation followed only issuers in the file.
- **Fix:** If the file lacks the issuer of an intermediate, revocation also follows the chain's certificates. They can revoke a CA of the file, but keep one trusted only by a verified path.
- **Cost:** With such a file and a revoked CA, a handshake checks more signatures, and a chain of more than 16 intermediates is refused.
- **Still open:** A client that omits the policy CA is accepted, because nothing links the serial number in the list to the issuing CA. Rejecting such files would also reject one that trusts only an issuing CA, and a rejected reload keeps the old trust.
- **Tests:** `revoked_intermediate_in_a_chain_revokes_the_cas_of_the_file_below_it`, which failed before, and the script `revoked_ca_above_trusted_ca_keeps_access`.
