# A consumer kept a request that repeated a group

- **Found by:** A model tester of access lists and limits.
- **Symptom:** 24 streams that each listed one group four million times took 425 MiB.
- **Cause:** The consumer kept its decoded request, which its estimate omitted.
- **Fix:** It drops the groups and positions of the request once it has its own tables. Refusing repeats would break programs that list the groups of their keys.
- **Tests:** `consumer_keeps_no_repeated_groups`, and the script `repeated_consume_groups_exceed_memory_budget`.
