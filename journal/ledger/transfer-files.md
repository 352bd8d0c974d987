# A file of transfers

## Problem

Payroll for 10,000 people took an operator's own loop of 1,251 sequential calls. `--records-file` needed one run per group, and moves no money.
The target is 100,000 rows/s, with each row paid once through kills.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is a row? | One transfer, with the key `BATCH_ID:ID` | Eight rows of a payer in one transfer: faster, but they would share a reference and a decline. |
| How does a run resume? | It repeats every row, so it needs no file, works on any machine, and prints all results. | A progress file, as for imports: a container loses it. |
| What if the file has changed? | A record binds the batch to a checksum of its rows, and has two copies before the first row. | Only the keys: a spreadsheet that drops the zeros of an ID, or another payer, would pay the row again. |
| What if the keys have expired? | A run is refused after half of the idempotency window, at its start or now. | |
| Can the payer cover the file? | The command simulates the rows first, and names those that fail. | `--reserve-total`: captures of one hold are sequential. Other payments can thus still drain the payer, which the results show. |
| In which order? | Concurrently. A row waits for earlier credits only if its payer needs them. | Waiting for every earlier credit: with random payers, the oldest row of the window then waits for a chain of them. |
| Which command? | `transfer-file` | `transfer --file`, whose required flags would all become conditional |

`1.234` and `1,234` are refused, and so is any decimal without `--decimal-places`. A date with slashes needs `--date-format`, unless it starts with the year.
Of 69 rewrites of a sample as spreadsheets and people save it, none gave another amount. Decomposed accents and an inner no-break space stay other bytes, and a ledger refuses such an account as absent.

`append --records-file` without `--group` divides its input into one temporary file per group, and runs the existing import on each. No progress file is deleted before all groups have ended.

## Measurements

`scripts/measure-ledger`, three runs on a quiet machine with 32 cores, 8 nodes and 64 groups, from the command's start to its exit. **The first version (8170a170) misses the target.**

| File | Rows/s |
|---|---|
| A million rows of one payer | 53,000 to 63,000 |
| A million rows among 200,000 payers | 49,000 in each run |
| The first again, after three kills. Every balance was right. | 54,000 to 57,000 |
| 100 rows | 31 to 38 ms in all |
| A million routed records | 720,000 to 840,000 |

Windows of 2,048, 8,192 and 24,576 rows took 7.7 to 8.5, 5.9 to 8.2 and 7.5 to 8.9 s for 500,000 rows of one payer. The command used 10 to 15 µs of CPU time per row.

The later changes have **no run on a quiet machine**. These are 500,000 rows at a load of 150:

| Change | Before | After |
|---|---|---|
| Rows keep their fields instead of headers, and tables use hashes: CPU time of the checks, for one payer and for many | 1.2 and 2.7 s | 0.6 and 1.2 s |
| With callbacks instead of futures, four clients and twice the window: one payer | 17.5, 14.2 s | 12.8, 11.9 s |
| The same for many payers | 28, 42 s | 22, 21 s |
| No wait for credits that a payer does not need, at a load of 230 | 106 s | 105 s, which shows only the starved nodes |

One payer is one group, and so one thread. That took 8.7 µs per row on the busy machine, with a flat profile, so about 115,000 rows/s is its limit before the checks.
A bank account in each group, with `from_group`, has no such limit. Next: run the script on a quiet machine.

## What failed

A model tester found four mistakes in the first version:

- An unquoted `1,250.00` before an empty last cell paid 1.00. Each row now needs exactly the header's cells.
- The batch's record could have one copy, so a forced recovery could lose it while rows stayed paid.
- A raised idempotency window admitted a repeat whose keys had expired.
- The second of two concurrent runs checked balances that the first had changed, and reported that no row was paid. That fix has no test.

## Where features meet

| With | Result | Test in `api::transfer_files` |
|---|---|---|
| A failover | A row is repeated for twelve timeouts. | `each_row_is_paid_once_through_three_kills`, with 60,000 rows |
| One copy with a tail | The tail suffices for the batch's record. Without one, no row is paid. `--min-copies 2` applies to each row. | `no_row_is_paid_while_…` |
| A move or rebuild | As for any transfer | |
| A forced recovery and its repair | A lost row has lost its key, and its credit is reversed, so a repeat pays it once. | That of any transfer |
| Backup and restore | The record and the keys are restored. A restore to a time before the batch lacks both. | That of any transfer |
| Retention | The record outlives a trim. | `batch_is_refused_after_half_…` |
| A full disk | `DISK_FULL` ends the run, and binds no key. | |
| Access lists | The record needs `read` and `write`. Without `read` on the accounts, the command warns and skips their check. | `api::access::file_of_transfers_…` |
| A wrong clock | A client whose clock is behind by half a window could repeat expired keys. | |
| The rolling upgrade | It needs format version 7, and pays no row before that. | |
