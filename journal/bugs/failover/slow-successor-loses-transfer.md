# With flushes of 150 to 240 ms, a leadership transfer keeps failing

- **Found by:** a model of pass 2, as three extra terms. Pass 3 reproduced it in the simulator.
- **Symptom:** With 200 ms on the preferred node, it did not lead after 12 s and four terms in any of 8 seeds.
- **Cause:** One timeout of 400 ms covered the last commit and the election, and only flushes from 250 ms prolonged it. The leader resumed its
  appends, so the successor deposed it with a shorter log.
- **Fix:** The election gets 800 ms of its own.
- **Test:** `leader_returns_in_one_term_despite_slow_flushes`.
