# Many holds with one deadline expire late (open)

- **Found by:** A model tester that tried other systems' public bug reports on 0.5.0.
- **Symptom:** 200,000 holds of one group with one deadline returned their amounts up to 6.6 s late. None could be captured after it.
- **Cause:** The leader logs one batch of about 200 timers per commit, which gave 30,000 to 50,000 holds per second, and keeps payments below 100 ms.
- **State:** Each expiry writes records, so any rate has a count that misses one second. A higher rate was not tried. The reference names the rate.
- **Test:** `holds_with_one_deadline_expire_late`, which is expected to fail.
