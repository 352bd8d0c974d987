# The lists of an intermediate's old and new key could not both be loaded

- **Found by:** A model tester that read the fixes of the revocation lists.
- **Symptom:** The CA file was rejected with "two revocation lists", so a certificate that the new key had revoked still appended.
- **Cause:** Neither key was in the file, and two unknown keys counted as equal.
- **Fix:** All lists without a key in the file apply, by the name of their issuer. Selecting by the key identifier was not built, because a changed identifier would skip a list.
- **Cost:** A serial number that both keys have used is refused for both, unless the two intermediates are in the file.
- **Test:** `lists_of_both_keys_of_an_intermediate_outside_the_ca_file_apply`
