# `tls revoke` wrote a list with a wrong issuer

- **Found by:** A model tester that compared the code with outside documentation.
- **Symptom:** For a CA with the subject `DC=com/DC=example`, the command printed `Revoked` and the certificate still appended.
- **Cause:** rcgen keeps one value per attribute, so the list named another issuer. `tls issue` wrote the same wrong name. `tls revoke` also accepted a certificate of another key with the same issuer.
- **Fix:** Both commands fail if they cannot write the exact name, and `tls revoke` checks the signature of the certificate and loads the new file before it writes that. A list that 0.5 has written now applies, because its key selects the certificates.
- **Cost:** Such a CA must use its own tool.
- **Test:** `authority_with_a_repeated_attribute_neither_revokes_nor_issues`, `revocation_leaves_the_list_and_the_certificates_of_another_key_alone`
