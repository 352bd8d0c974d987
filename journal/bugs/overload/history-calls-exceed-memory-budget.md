# Pipelined histories exceeded the memory budget

- **Found by:** A model tester of access lists and limits.
- **Symptom:** 6,000 calls of one reader took a node with a budget of 256 MiB to 399 to 555 MiB, and stalled payments for up to 4 s.
- **Cause:** Each call counted 512 bytes, although the shard built its changes at once, and thousands of partial pages waited for a job. Each change also parsed its append from the start.
- **Fix:** `History` passes the permits of large reads, and reserves 2 KiB for each change. Without a free permit it first asks for 8 changes, so that no permit is held while a call waits for a leader. An append is parsed once. The same load peaks at 57 MiB.
- **Cost:** Under contention, a history of more than 8 changes takes two calls to the shard. A stream with about 1,500 running histories gets `OVERLOADED`.
- **Tests:** `history_and_list_of_credits_reserve_their_page_before_it_is_built`, `concurrent_histories_get_their_whole_page`, and the script `history_calls_exceed_memory_budget`.
