# An import accepts output of `tail` that starts inside an append

- **Found by:** a model tester, by reading.
- **Symptom:** `tail --json` could start at the credit of a payment, and `append --records-file` appended it without the debit.
- **Cause:** Only `export` wrote `first_in_append`.
- **Fix:** `tail` uses the same encoder.
- **Cost:** None.
- **Test:** `output_of_tail_that_starts_inside_an_append_is_refused`.
