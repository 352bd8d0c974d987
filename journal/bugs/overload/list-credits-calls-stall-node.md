# Pipelined lists of credits stalled a node

- **Found by:** A model tester of access lists and limits.
- **Symptom:** With 1,000 pending credits, 3,000 calls took a node with a budget of 256 MiB to 446 MiB, and stalled payments for 1.9 s. Pipelined gets of 128 keys with many headers did the same on a smaller scale.
- **Cause:** The shard built every page, 256 in one iteration, before any budget was checked.
- **Fix:** `ListCredits` has the permits and reservations of [`History`](history-calls-exceed-memory-budget.md), for which its request has `max_records`. The shard only copies the credits, and only looks up the keys of a get of more than 4. The caller's task builds one reply at a time, and charges it before the next. The same load peaks at 54 MiB, and the slowest payment takes 0.1 s.
- **Cost:** A list of credits uses the forwarding link for pages, and is no longer batched with other replies.
- **Still open:** The shard still builds the pages of `Scan` and `ReadReplica`. Storage runs two scans at a time.
- **Tests:** `history_and_list_of_credits_reserve_their_page_before_it_is_built`, `shard_leaves_lists_of_credits_and_large_gets_to_another_thread`, and the script `list_credits_calls_stall_node`.
