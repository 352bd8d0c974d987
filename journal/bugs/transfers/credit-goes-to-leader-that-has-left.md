# A credit went to a leader that had left the placement

- **Found by:** A model that read a loosened test.
- **Symptom:** After both groups had moved off a lost rack, the first transfer stayed pending for 1 s.
- **Cause:** The channel router kept the sender of the last acknowledgement as its hint, until a delivery timed out.
- **Fix:** A hint from before the current metadata version counts only if its node is the primary or the secondary. A newer one counts, because the metadata can be behind.
  Accepting any node of the placement failed: the sender's metadata still listed the lost node as the source of a move.
- **Cost:** While the source of a move still leads, each new metadata version costs a rejected delivery and a back-off of 10 ms.
- **Test:** `loss_of_the_rack_of_a_colocated_group_conserves_money_after_a_trim_of_its_partner` has its former assertion again.
