# `recover` took unread data for verified

- **Found by:** A lead of pass 2, shown in a storage test and not on processes.
- **Symptom:** Without file descriptors or memory, the verification ended with no damage, so the only intact copy could be retired.
- **Cause:** It shares the scrub's code, which skips such an error until its next pass.
- **Fix:** The status reports a failed verification. The command repeats it until `--timeout`, and then changes nothing.
- **Test:** `verification_with_a_transient_read_error_has_failed_until_it_is_repeated`.
