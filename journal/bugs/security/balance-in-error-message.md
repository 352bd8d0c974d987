# Error messages contained a balance

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `OVERDRAFT` and `BALANCE_OVERFLOW` named the account's balance, which reaches the logs of applications and proxies.
- **Cause:** Their text printed all fields of the refusal.
- **Fix:** It omits the balance and the delta.
- **Tests:** `messages_contain_no_balance`, and the script `balance_in_error_message`.
