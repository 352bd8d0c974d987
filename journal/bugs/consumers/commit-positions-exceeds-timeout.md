# `commit_positions` took many times its timeout

- **Found by:** A model tester of clients and connectors.
- **Symptom:** With 2,048 unavailable groups and a timeout of 2 s, it failed after 16 s.
- **Cause:** 256 commits ran at a time, each with the whole timeout.
- **Fix:** They share one deadline, and a slow one returns its permit, so all start in the first half of the timeout.
- **Cost:** In an outage, more than 256 commits are pending.
- **Test:** `unavailable_groups_neither_extend_the_timeout_nor_exclude_others`.
