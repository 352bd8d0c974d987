# One slow node occupied all of a consumer's reads

- **Found by:** A model tester of clients and connectors.
- **Symptom:** A healthy group delivered 15,000 of its 40,000 records in 40 s.
- **Cause:** All nodes shared one FIFO queue of reads.
- **Fix:** The node with the fewest running reads gets the next one, and the last quarter is only for nodes without one. The timeout is still shared.
- **Cost:** A consumer of one node has 12 concurrent reads instead of 16, and a `Consume` stream 3 instead of 4.
- **Test:** `reads_at_a_slow_leader_do_not_delay_a_group_of_another`.
