# One restored disk hid writes with two copies

- **Found by** a model-run test of 0.3.0.
- **Symptom.** After a rejoin without the witness, the leader rebooted onto a snapshot from its solo epoch. It served without ten writes with `min_copies = 2`.
- **Cause.** Writes had two copies while the register named the leader alone.
- **Fix and cost.** See [when a write has two copies](../../protocol/two-copy-reports.md).
- **Test.** The model requires that the two-copy index precedes every fence. See also its `two_copies.rs`, and `rejoin_without_the_witness_acknowledges_with_one_copy`.
  The simulator's check of R9 now decides by the disks that hold a write, because `copies = 1` no longer implies a solo commit.
