# One wrong clock lets both racks win the claim of a cut

- **Found by:** The simulator, with `--seed 4004981` at 55757431.
- **Symptom:** A rack cut left solo leaders in both racks, so transfers between them waited for the heal. Each group still had one leader.
- **Cause:** [The claim](../protocol/takeover-claim.md) has its writer's wall clock, which a reader compares with its own and with those of its peers. The writer alone was 2 hours behind.
  A node without a link to it took the claim for that of an earlier cut, and replaced it before its first renewal.
- **Fix:** Open, and not attempted. One reading cannot tell that claim from an old one. Waiting for a renewal would delay every cut after one that the other rack has won.
- **Test:** `claim_stays_with_its_rack_if_its_writer_alone_has_a_wrong_clock`, which is expected to fail. Its 40 seeds with a right clock pass.
