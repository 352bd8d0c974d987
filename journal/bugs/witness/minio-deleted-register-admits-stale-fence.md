# On MinIO, a delayed fence succeeded on a deleted register

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A leader's fence was delayed until its peer had been elected and the register had been deleted. Both nodes then
  acknowledged the same offset.
- **Cause:** MinIO applies `If-Match` to an absent key. With that key alone, the writer gets the same replies as if its write were
  only slow.
- **Fix:** On such a store each value names its position in a chain of successors, and counts only once a second key has recorded
  it for that position. Any reader records a value whose writer has not, so a crash blocks nobody. A second value for a position
  counts as a missing register. Recording only the term was rejected, because a delayed vote has a higher term than the fence that
  beat it. One key per write was rejected, because none could ever be deleted. The position follows the register in its value,
  where earlier releases ignore it, and a value without one starts a new chain. So the format version is unchanged, and a group is
  protected once both its nodes run this release. Since pass 2 the chain's key is created before its first value, so
  nothing counts once it is deleted, and the metadata head has a chain too.
  At first, an edit of the metadata whose reply was overtaken counted as a conflict, and was applied twice in 1 of 8 runs of
  `minio_conforms`. So the key keeps the last 16 hashes (`edit_whose_reply_is_overtaken_is_reported_as_applied`).
- **Tests:** `register_chains::delayed_write_of_a_deleted_register_counts_for_nobody`,
  `register_chains::delayed_edit_of_deleted_metadata_counts_for_nobody`,
  `register_chains::failed_read_of_one_register_fails_no_other_write_of_its_batch`,
  `register_chains::write_whose_reply_is_overtaken_leaves_the_register_valid`, and the reproduction
  `minio_deleted_register_admits_stale_fence`.
- **Cost:** Only on such stores: two more `GET`s and one more `PUT` per write of a register, and one more `GET` per read.
  The first write of a chain takes a further `PUT`, which the next figures lack.
  `measure_store` wrote 1,000 registers on MinIO nine times per build, in three alternating runs, with the dev profile on a busy
  machine. That took 1.4 to 3.6 s before (median 2.5 s), and 2.6 to 5.6 s after (median 3.9 s). Up to 8 writes of a storm were not
  confirmed at the first attempt before, and up to 128 after.

## What no client can detect

On such a store, a delayed write that lands on a deleted key restores any earlier value of that key. Take any protocol, and two writers A and B that start from the same value.

| Execution with two winners | Execution with one |
|---|---|
| B reads, and its write is delayed. A writes, is confirmed, and stops. Each key that A wrote is deleted, and gets B's delayed write, or a delayed duplicate of the write that preceded A's. | B reads, and its write is delayed. A stops before it writes. |

Every key then holds the same bytes in both, and B must win in the second. Further keys or reads only raise the number of faults that this takes.
`write_whose_deleted_chain_is_restored_by_a_duplicate_request_counts_for_nobody` shows two winners, and is expected to fail.

## The further read of pass 4

Whoever has written a value or its chain reads the value again after the chain has recorded it. Two writers that both record one position
have both written the register by then, so only one finds its value. That closes
`write_whose_two_keys_are_each_deleted_during_a_delay_counts_for_nobody` and `replaced_write_that_a_reader_has_recorded_does_not_count`.
A reader that writes nothing does not read again, so one that is delayed between its two reads can still accept the replaced value.

It costs one more `GET` per write, and a write that is overtaken before that read has an unknown outcome. Measured as above, at a load average
of about 60, 1,000 writes took 2.8 to 4.9 s before (median 3.7 s), and 2.3 to 5.2 s after (median 3.5 s). The noise exceeds the cost.
