# An unusable certificate file kept a removed CA trusted

- **Found by:** A model that read a refused commit's changes in pass 1.
- **Symptom:** With an invalid own certificate file, a process ignored a change of its CA file.
- **Cause:** A reload adopted all three files or none.
- **Fix:** If the reload fails, the CA file is adopted alone, provided that it verifies the certificate in use.
- **Tests:** The second case of `removal_of_an_authority_closes_only_its_connections_in_both_directions`.
