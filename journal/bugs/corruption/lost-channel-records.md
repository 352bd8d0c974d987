# Lost records of a channel applied a credit twice, or hid its rejection

- **Found by:** Review of the known limits of transfers.
- **Symptom:** After corruption of both copies of a `received` position, `Reconcile` applied unacknowledged credits again. After that of a rejection, a repeated delivery reported `APPLIED`.
- **Cause:** An unreadable position counted as preceding every credit, and an unreadable rejection as absent.
- **Fix:** Credits that the log may have become holds, and their rejections are marked as in doubt. Replies show `PENDING`, because a client that reads `REJECTED` may refund an applied credit.
  The bound is logged with the position, since the credits can span many deliveries and a failover.
- **Rejected:** A flag that `Reconcile` sets at the source. If both positions are lost they are equal, and the channel continues without a reconciliation.
- **Tests:** `credits_after_a_lost_position_become_holds_and_stay_pending`, `duplicate_whose_rejection_is_lost_stays_pending`. The simulator now checks both on reconciled channels too.
- **Cost:** The bound is the destination's logical time, so credits that were debited while the channel was stopped can become holds too.
