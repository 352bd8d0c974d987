# One wrong clock lets both racks win the claim of a cut

- **Found by:** The simulator, with `--seed 4004981` at 55757431.
- **Symptom:** A rack cut left solo leaders in both racks, so transfers between them waited for the heal. Each group still had one leader.
- **Cause:** [The claim](../../protocol/takeover-claim.md) has its writer's wall clock, which a reader compares with its own and with those of its peers. The writer alone was 2 hours behind.
  A node without a link to it took the claim for that of an earlier cut, and replaced it before its first renewal.
- **Fix:** From format version 7, a writer that its peers outvote stamps the claim with their median clock. A reader also [reads the key before the detection](../../protocol/quiet-takeover.md), and a later change counts whatever its time is.
  Waiting for a renewal was rejected, because it would delay every cut after one that the other rack has won.
- **Test:** `claim_stays_with_its_rack_if_its_writer_alone_has_a_wrong_clock`. Its schedule failed for 17 of 80 seeds before, with a clock behind or ahead, and fails for none now.
