# The manual's settlement paid a wrong amount

- **Found by:** a model tester of 0.6.0, who ran the code of the page. No test did.
- **Symptom:** It read 100 for a merchant with 100 in each of four groups. A negative balance raised `ValueError`. A refund between the snapshot and the payout caused `OVERDRAFT`, which is the permanent
  result of that day's idempotency key, so a lower amount got `IDEMPOTENCY_MISMATCH`.
- **Fix:** The snapshot gives each group's balance, and the settlement clears each in its group. A sum below 1 pays nothing. The payout has no minimum, so a later refund counts on the next day.
- **Rejected:** One debit of the sum in the merchant's own group, whose balance would fall for ever and decline all refunds. The amount as part of the idempotency key, which pays twice after a lost reply.
- **Cost:** No minimum catches a snapshot that is taken before the previous day's payouts have ended. The page requires that order, and the excess would be a debt on the next day.
- **Test:** `test_payment_service.py` runs every function of the page.
