# `append --producer-id` stopped at sequence 16,385

- **Found by:** Model testers of passes 2 and 3.
- **Symptom:** Every later sequence got `TOO_MANY_UNCONFIRMED`.
- **Cause:** The command never confirmed a sequence.
- **Fix:** After that error it confirms the older half, repeatedly if memory is short. A repeat of a confirmed sequence fails, and appends nothing.
- **Test:** The script of this name.
