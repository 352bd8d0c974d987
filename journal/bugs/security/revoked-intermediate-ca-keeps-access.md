# A revoked intermediate CA in the CA file stayed trusted

- **Found by:** A model tester that tried other systems' public bug reports.
- **Symptom:** Its certificates still appended after the root had revoked it.
- **Cause:** Every certificate of the file is a trust anchor, and webpki checks no anchor against a list. The S3 backend ignored the lists of `witness.tls.ca` altogether.
- **Fix:** A CA of the file that is revoked, or is below a revoked one, revokes what it has signed ([design](../../cluster/revocation.md#who-checks-the-lists)). The S3 backend uses the same verifier.
- **Cost:** None.
- **Test:** `revoked_intermediate_in_the_ca_file_revokes_all_below_it`, `revocation_list_in_the_ca_file_applies_to_the_store`
