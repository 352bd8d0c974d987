# Repeatedly cancelled fences hold every reply

- **Found by:** a model tester of pass 3, who attacked [the fix of cancelled fences](cancelled-fence-reports-one-copy.md).
- **Symptom:** With a slow store and a follower that paused every 2.4 s, no write was acknowledged for 30 s.
- **Cause:** Each cancellation restarted the wait, and a new fence did not release the held replies.
- **Fix:** The wait ends 3 s after the first cancellation, and at the next fence.
- **Test:** `repeated_cancellations_do_not_prolong_the_wait_of_replies`, and the reproduction.
