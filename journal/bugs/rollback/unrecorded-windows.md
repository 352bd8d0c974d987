# Copies that no record has followed lose a pair's writes

- **Found by:** a model-run test of 0.3.0. They are among the [limits](../../../docs/reference/guarantees.md#limits).
- **Cause:** A pair commits without the witness, so those commits leave no trace outside the two disks.

## Fixed: a rejoin that only the follower can record

- **Symptom:** The leader had lost the witness, so the register named it alone for as long as that lasted. An old copy of its disk then led without the pair's writes.
- **Fix:** A verified follower makes R7's write itself if the log does not show it after 1 s. It is the value that the leader would write, under the same condition.
- **Rejected:** No paired commit before that write. A pair that has rejoined would then serve nothing in a witness outage.
- **Cost:** One more read, and at most one write, for each group whose leader needs over 1 s.
- **Tests:** `follower_records_a_rejoin_whose_leader_lacks_the_witness`, the model's `follower-records-rejoin` scenarios and its walks, and `survivor_reverted_after_unrecorded_rejoin`.
- **What remains:** That second, and the time for which neither node can write the store. Those writes are reported with `copies = 1`.
  `survivor_on_a_copy_from_before_its_vote_does_not_win_the_same_term` is expected to fail: it holds all requests of the peer, so nothing outside the restored disk can show the vote.

[A copied restart marker](reverted-follower-wins-alone.md) was another case.

## Open: both replicas reboot onto copies

`pair_reboots_onto_unrecorded_copies` is expected to fail. The proof has two premises: a pair commits without the witness, as the requirements demand, and a power loss of the whole site heals without an operator.

| | Execution A | Execution B |
|---|---|---|
| 1 | The site loses power, the witness's link 0.5 s before the nodes. | Both nodes lose the witness, and are copied 0.5 s later. |
| 2 | | The pair acknowledges a payment. The nodes lose power, and their disks are restored. |
| 3 | Everything starts. | Everything starts. |

All disks and the store are equal at step 3. A is a power loss of the whole site, and must resume without an operator. So B can only be prevented at step 2, by refusing
each paired commit that no third party has recorded. With two nodes that is the witness, and its failure would stop every group.

A durable mark "I have lost the witness", with an operator after a joint reboot that finds one, would not close this. The copy can precede the mark, and a site whose
witness loses power first would need that operator. In a larger cluster, [other nodes keep each WAL position](../../protocol/wal-position-keepers.md) during a witness outage, which shortens the window
from that outage to two periods. The reproduction has no third node.

The proof has a third premise: no third node takes part in a paired commit. That is given with two nodes. With more, a third node that acknowledges a counter before each paired
commit would close the window, at one more message per commit, and a stall while both it and the witness are down. So for larger clusters this bug is unfixed, and not impossible to fix.
The same holds for the remainder of the rejoin above, which is a trade-off. With two nodes, the proof allows any state on their disks and in the store. Only the payer has a trace of B, and the reader
at step 3 can be another client, so positions that clients present cannot close it. What falls is a premise: a rule that is safe in B stops a pair without the witness, or A without an operator.
