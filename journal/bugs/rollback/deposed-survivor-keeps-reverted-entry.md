# A reverted survivor kept another entry at a committed position

**Seen** by the model, in `bypass-memory-revert`. The survivor is reverted with its memory, and logs a write at a position that had committed. Before the holder's checksum tells it, its peer takes over from the tail and deposes it.
The new leader compares only positions, so the survivor follows with its own entry there. The replicas then differ without an error. In 0.6.0 this needs `shard.tail_takeover` or `cluster recover`.

**Cause.** Only a leader acted on the checksum, and only then removed the entries that the holder had not confirmed.

**Fix.** The leader of a tail epoch removes those entries whenever it steps down, except at a resignation, which has waited for the checksum. None of them was acknowledged or sent to a follower. That also covers a revert that the node's record shows first.

The first version cost availability, which `tail-outage-deposed` showed: T4 appended the removed entries again, the changed log voided the replica's own tails, and the pair then needed the witness. Those tails now stay valid.

**Left.** A reverted leader that crashes before any reply keeps such an entry, and so does the reverted leader of a pair. Only checksums in the synchronization would show that.
