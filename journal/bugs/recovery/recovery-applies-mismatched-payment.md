# A forced recovery applied a payment that had got `IDEMPOTENCY_MISMATCH`

- **Found by:** A model tester of pass 4. 0.3.0 has it too.
- **Symptom:** A cut-off leader had an attempt with `min_copies = 2` in its log. Its successor bound the key to another request, refused the
  repeat, and was lost. The recovery committed the attempt.
- **Cause:** A mismatch was final on one copy. This is a remainder of `recovery-applies-declined-payment.md`.
- **Fix:** With `min_copies = 2`, a mismatch waits until the other request's entry has two copies.
- **Test:** The script of this name.
- **Cost:** While that entry has one copy, such a call ends at its timeout with an unknown outcome.
