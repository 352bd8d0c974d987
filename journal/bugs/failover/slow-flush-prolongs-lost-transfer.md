# After one slow flush, a lost transfer held a healthy group for 24 s

- **Found by:** A model tester of pass 2. No release had it.
- **Symptom:** After a flush of 3 s and a connection reset while leaders returned, paired groups took no write for 24 s.
- **Cause:** The [first fix for slow drains](../membership/slow-flushes-prevent-drain.md) added eight times the slowest recent flush to the timeout.
- **Fix:** Only a slow flush in progress postpones the deadline, and none does after the link has changed.
- **Test:** The reproduction of this name.
