# `dump --records` shows no payee in another group and no hold

- **Found by:** a model tester that followed the manual as a user would.
- **Symptom:** Each `outbox` and `hold` record had an empty key and value, so an operator could not repeat the payments on a surviving disk.
- **Cause:** `describe_record` listed the fields of 0.4.0.
- **Fix:** It prints `system` with the encoder of `export`, and every other field. It destructures `Record`, so a new field does not compile until it is listed.
- **Cost:** None.
- **Test:** `record_has_its_payee_its_hold_and_the_origin_of_its_credit`, and the reproduction.
