# An append with a transfer can exceed the size limit of an import

- **Found by:** a model tester, by reading.
- **Symptom:** An accepted append with 2 MiB of records and a transfer had an export that `append --records-file` refused.
- **Cause:** The limit did not count the keys and headers that the transfer logs.
- **Fix:** From format version 6 on they count. The leader checks that after the lookup of the idempotency key: a first fix in the validation also refused the repeat of a transfer that 0.5.0 had applied. A hold's key is not in the request, so it counts as 1 KiB.
- **Cost:** A transfer with records within 41 KiB of the limit can now be refused. An older append of that size needs `--allow-partial-appends`.
- **Test:** `largest_append_with_a_transfer_is_imported_whole`, `transfer_above_the_size_limit_of_version_6_is_refused_only_if_it_is_no_repeat`.
