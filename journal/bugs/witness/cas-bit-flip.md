# One flipped bit in one CAS process's file undid a fence

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The process started on its corrupt file, later led, and served the register from before the fence. The fenced
  replica was elected.
- **Cause:** redb verifies its checksums only after a crash, and the stored values have none of their own.
- **Fix:** Every start verifies the whole file with `set_check_integrity_on_open`, and a corrupt file ends the process with the
  step to take. After a crash, redb cannot tell a corrupt last commit from a torn one and drops it. The restart marker shows that
  as a rollback, and after a reboot the process needs both others anyway.
- **Tests:** `file_with_a_flipped_bit_is_refused_at_every_start`, and the reproduction `cas_bit_flip`.
- **Cost:** A start reads the file a few more times. The format is unchanged.
