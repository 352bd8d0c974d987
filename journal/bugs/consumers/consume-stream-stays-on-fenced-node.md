# A `Consume` stream stayed open at the fenced one of two nodes

- **Found by:** A model tester of clients and consumers.
- **Symptom:** It delivered nothing through a rack cut, and did not end.
- **Cause:** The stream ended only at an unready node, and one silent peer does not count as a cut.
- **Fix:** If all groups of the stream are stalled, the node asks its own replica of one. If that does not reach its leader, the stream ends with `UNAVAILABLE`, as a subscription does.
  Ending it at any stall of all groups was rejected: an ordinary slow failover would end streams of one group.
- **Cost:** One local call per second of such a stall.
- **Test:** `stream_at_the_fenced_one_of_two_nodes_ends`.
