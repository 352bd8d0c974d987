# After a start outside its certificate's validity, a process loaded one of a foreign CA

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A node that had started 4 s before `not_before` adopted a certificate of another CA, and no client could connect.
- **Cause:** The check is skipped if the previous certificate failed it too, for external stores. That result included the
  validity at the time of loading.
- **Fix:** The chain is verified at the start of its validity, and a reload checks the current time separately.
- **Tests:** `certificate_of_an_untrusted_authority_is_ignored_after_a_start_outside_the_validity`, which failed before, and the
  script `reload_skips_ca_check`.
