# Text in `ACCOUNT/suspense` failed the repair of a channel

- **Found by:** A model, by reading the code. 0.5.0 has the bug.
- **Symptom:** The reversal for a closed account failed with the whole correction, so the channel stayed stopped and the trial balance wrong.
- **Cause:** The reversal had only one key, to which any name with `write` can put a value that is no balance.
- **Fix:** It then uses `ACCOUNT/suspense/HASH`, with a hash of the correction. Numbered keys could be filled in advance, and an overwrite would destroy a value.
- **Cost:** One more lookup per reversal.
- **Test:** `reversal_succeeds_although_the_suspense_key_has_no_balance`.
