# A list with an unsupported signature algorithm was reported as not signed by its CA

- **Found by:** A model tester that read the fixes of the revocation lists.
- **Symptom:** A list signed with P-384 and SHA-512 was rejected with "has not signed".
- **Cause:** ring lacks that algorithm, and every failed verification had one message.
- **Fix:** The error names the algorithm and the supported digests. The file is still rejected.
- **Cost:** None.
- **Test:** `list_with_an_unsupported_algorithm_is_rejected_with_that_cause`
