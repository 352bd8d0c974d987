# An isolated survivor blocked the lossless recovery

- **Found by:** A model tester that reproduced the project's known bugs.
- **Symptom:** `cluster recover` said that the group was available on a node that reached neither a node nor the witness.
- **Cause:** The idle leader reported `solo`, as in [the wrong status](solo-group-without-witness-counts-as-available.md).
- **Fix:** The same. The takeover was always safe beside a running survivor, since it seals the tail and wins the register.
- **Cost:** None.
- **Test:** `idle_survivor_without_the_store_is_unavailable_and_blocks_no_takeover`.
