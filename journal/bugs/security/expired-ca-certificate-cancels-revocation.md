# An expired certificate kept a revoked intermediate CA trusted

- **Found by:** A model tester that read the fixes of the revocation lists.
- **Symptom:** The intermediate's clients still appended, if the CA file also had its earlier, expired certificate.
- **Cause:** A CA was revoked only if all of its certificates were listed, and a root lists no expired one. A certificate with an unsupported signature algorithm also matched no list.
- **Fix:** Only an unexpired, unrevoked certificate keeps such a CA trusted ([design](../../cluster/revocation.md#which-path-counts)). Open connections are verified again when one expires. The issuer name decides where the signature cannot be verified.
- **Cost:** An intermediate that has only expired certificates in the file is refused once its issuer's list is there, unless the chain has a valid one.
- **Test:** `expired_certificate_does_not_keep_a_revoked_intermediate_trusted`, `connection_closes_when_the_last_unrevoked_certificate_of_its_ca_expires`, `revoked_intermediates_that_certify_each_other_stay_revoked`, `intermediate_with_an_unsupported_algorithm_can_be_revoked`
