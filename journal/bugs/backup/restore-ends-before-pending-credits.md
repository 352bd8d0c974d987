# A restore ended before its pending credits had arrived

- **Found by** a model that looked for other causes of [a declined repeat](restored-hold-declines-repeated-payment.md), and a model tester, with `restore_procedure_declines_payment_after_credit.py`.
- **Symptom.** The repeat of a payment that spends a credit of the snapshot got a final `OVERDRAFT` right after the restore, in 2 of 4 runs.
- **Cause.** The command ended with the last `Open`. A delivery to a group that was still locked is repeated only after a delay.
- **Fix.** The command waits for the pending credits of all groups, for up to `--timeout`. The procedure has the application wait for the credits of each repeat,
  since the cluster cannot know that a debit once followed a credit. The script follows that step.
- **Cost.** One `ListCredits` for each group, and that delay.
- **Test.** `restore_ends_after_the_pending_credits_of_its_snapshot_have_arrived`.
