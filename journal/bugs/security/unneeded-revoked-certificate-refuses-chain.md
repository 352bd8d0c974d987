# A revoked certificate outside the path refused a chain

- **Found by:** A model tester that read the fixes of the revocation lists.
- **Symptom:** A chain with a superseded intermediate or a revoked cross-certificate was refused. Release 0.5.0 accepted it.
- **Cause:** The check covered every presented certificate instead of the path.
- **Fix:** webpki builds the path again without the revoked certificates and CAs ([design](../../cluster/revocation.md#which-path-counts)).
- **Cost:** A second verification per handshake, only if the chain or the file has a revoked CA.
- **Test:** `chain_is_refused_only_if_its_path_needs_the_revoked_certificate`
