# The refund of a lost hold counted twice

- **Found by:** A model tester, from a lead. No release had `accept-loss`.
- **Symptom:** The operator added the amount of a lost hold to its account, and accepted the loss. A returning node or a restore brought the hold back, and its void paid the amount again.
- **Cause:** The refund is an ordinary `add`, so nothing in the log closed the hold. A restore also dropped the acceptance.
- **Fix:** The acceptance writes off the holds at its offsets (X22). They are not open while it lasts. Before the leader withdraws it, a scan of those offsets finds them, and the leader closes them without a remainder.
  A restore keeps the acceptance, and so takes the same steps.
- **Rejected:** A procedure that first removes all stopped nodes, which was tried first, does not cover backups. A refund that names the hold needs a new request, and an ID that the operator may lack.
- **Cost:** A returned hold that nobody had refunded is closed too. The trial balance has shown its amount since the acceptance, and the record and a warning now name it.
  A `Get` shows such a hold until the next maintenance, up to 5 s later.
- **Tests:** `holds_that_return_after_an_accepted_loss_are_closed_without_their_amounts`, and the scripts `returning_node_revives_refunded_lost_hold` and `restore_revives_refunded_lost_hold`.
