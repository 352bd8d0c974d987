# A queued credit was applied after the repair

Found by a model tester of the ledger. A delivery waited for a disk read while a forced recovery lost its debit. The repair succeeded, and the credit was applied afterwards. The trial balance stayed at +30, without an alert.

The generation of the source was checked when the delivery arrived. It is now checked when the delivery is logged. A credit that was logged but not committed had the same effect, because reads do not wait for it. So `ListCredits` hides the new generations until such entries have committed, and the repair waits (`leader_reports_a_recovery_only_after_the_commit_of_the_earlier_credits`).

Cost: none.

Test: `queued_credit_is_not_logged_after_a_recovery_of_its_source`.
