# Lookup threads took a node beyond a small memory budget

- **Found by:** A model tester of storage, without a cause.
- **Symptom:** Under transfers, nodes with a budget of 128 MiB peaked at 163 to 204 MiB.
- **Cause:** Accounts that miss the cache start up to 32 lookup threads, each of which keeps about 2 MiB of partly used pages of the allocator. The budget had been measured with 20 threads in all.
- **Fix:** A node has one lookup thread for each 8 MiB of storage's part, from 8 to 32 ([measurements](../../node/memory-budget.md#threads)).
- **Cost:** Below a budget of about 400 MiB, fewer reads of cold keys overlap.
- **Tests:** `small_memory_budget_has_fewer_lookup_threads`, and the script `lookup_threads_exceed_memory_budget`.
- **Again, before 0.7.0:** The script peaked at 132 to 146 MiB, against 113 to 123 with 0.6.0. An extension of the scan index held up to 16 MiB of segments. A step above a 32nd of storage's memory is now read once more instead, and the peaks are 105 to 112.
