# A pair that rebooted onto copies from a witness outage lost writes, although other nodes ran

- **Found by:** a model that read the proof in [unrecorded windows](unrecorded-windows.md), which covers only two nodes.
- **Symptom:** In a cluster of four nodes, both replicas started on copies from an outage of the witness, and served the balance from before an acknowledged payment.
- **Cause:** Nothing outside the two disks showed how far they had got.
- **Fix:** From format version 6, a node whose record is not confirmed [saves its WAL position on three other nodes](../../protocol/wal-position-keepers.md), and compares its disk with them after a reboot. That file has the cost and the remainder.
- **Tests:** `other_nodes_show_the_copies_of_a_pair_from_during_a_witness_outage`, the unit tests of `wal_positions`, and the reproduction of this name.
