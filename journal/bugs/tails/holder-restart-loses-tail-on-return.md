# A restart of the holder in the other rack could end the protection of a large tail

- **Found by:** A model tester of the [prefill of a returned holder](holder-restart-ends-protection-at-half-budget.md).
- **Symptom:** Beside a dead node, with a tail of 50 MB in a budget of 77 MiB, 4 of 10 runs ended without protection or credits. No write was lost, because the other holder kept its tail.
- **Cause:** By reading, there were two. The tail moved back just as the leader let that node delete its former one, on which the prefill relies. And each adoption counted the entries in memory again,
  so the holder exceeded 7/8 of its budget and trimmed the new tail.
- **Fix:** A leader keeps its former tails in the other rack while its current one is in its own, which its credits need too. The entries that copies of a tail share count once. The two changes were not run separately.
- **What remains:** A checkpoint during the adoption writes the shared entries twice. A trimmed tail gets no backfill.
- **Tests:** `entries_in_memory_count_once_for_all_copies_of_a_tail`, and the reproduction.
