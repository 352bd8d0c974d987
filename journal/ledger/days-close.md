# The day's close

## Problem

A snapshot was always of the present, and needed the role `operator`. Closing balances from `history` summed to -10,607 in an operator's trial, because they omit credits in transit.
The settlement in the guide had to store its snapshot, since a repeat could not read it again. Saturated transfers had already regressed, so the close could not add to an entry or a row.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where does a past balance come from? | A [scan](../storage/scan-index.md#past-balances), and the log since the time. A key's first later `add` has the balance as `value - delta`. | Old versions in the index, or a stored close: both cost every write, or need the time beforehand. One `History` call per account: 150 million calls at full size. |
| Which time? | The logical time, for statements too | Timestamps: a credit can then precede its debit, and a statement differs from the close. |
| How does a reader make a time final? | `Seal` with `only_past`, for every role. It logs at most one entry per group and millisecond, and raises no later record's time. | A tolerance of `max_clock_offset`: an auditor could move the last payments of a day into the next. |
| Has a trim passed the time? | Storage searches by logical time. The last trimmed append already keeps its header. | `trim_logical_time`, which is the time of the trim itself: one quiet group whose week-old records were trimmed at 03:00 would fail the close of midnight. |
| How do generated stubs get it? | A node runs the Rust reader, as for `Consume`. | A recipe of five steps, like that of snapshots, which each language would have to get right |
| Which keys by default? | The ledgers | All keys: a put does not repeat the earlier value, so each receipt would cost a `History` call. |

A credit was in transit if its sequence is below the boundary of its source, and its outcome is not before that of its destination. The lists of pending credits precede the scans,
so any credit that they omit is in the log that is read. A hold's first later record closes it or moves its deadline. Reads now return `previous_offset` for the latter.

A statement's `amount` includes the change of the holds, so a purchase appears once, at its capture. Each line must continue the balance of the previous one.
`History` is newest first, so a statement first passes all pages, keeps the oldest 4 MiB, and reads the others again. That doubles the cost of a large one, but reports a trim before the first line.

## Forced recoveries

Refusing every time between a group's first loss and its last check is simple, but two recoveries a year apart would refuse that year. So only these fail:

- Any time while a group is unchecked. A credit can then be neither pending nor in a log.
- A time at which a credit existed whose debit is lost. The log after the time has its reversal, and not the credit.
- A read during which a generation has changed. It checks that once more before the totals.

Other times show the surviving records. If both replicas were lost, that can differ from an earlier close, and a replayed credit counts as in transit until its replay.

## Measurements

`scripts/measure-ledger`, three runs on a quiet machine with 32 cores, 8 nodes and 64 groups, with a warm page cache:

| Command | Time |
|---|---|
| A close of 200,000 accounts, at once | 0.37 to 0.45 s, and 0.40 to 0.44 s after 3 million transfers |
| The same, 3 million transfers late | 10.3 to 11.1 s |
| A statement of 23 lines | 11 to 17 ms |
| A statement of 2.2 million lines | 18 to 22 s |

So one reader undoes about 280,000 transfers per second. At 150,000/s, a close five minutes late takes about three minutes, and one nine hours late about five hours. Undoing on the nodes would divide that by their number.

Each interface, in ms, on a machine with a load of 200. The Python and Java libraries had the dev profile. The closes are medians of three runs.

| | Command | Python | Java | gRPC from Python |
|---|---|---|---|---|
| A close of 11 accounts among 99,355 | 216 | 167 | 229 | 402 |
| A close of all | 450 | 460 | 485 | 860 |
| A statement of 12 lines | 16 | 5 | 3 | 4 |
| A statement of a million lines | 8,900 | 12,800 | 12,800 | 10,400 |

A node reads one group at a time for `ReadBalances`, within the budget of the caller's stream. A group of 65,000 accounts fitted the default, and one of 90,000 got the error that names the setting.

## What failed

- `previous_offset` on holds failed eight tests of the simulator, whose model compares whole records. They had not been run before that commit.
- A model tester found that the remainder of a rejected credit listed the other payees of its capture, whom the account never paid, and that the capture of a hold from such a credit had that credit's reference.

## Where features meet

| With | Result | Test in `api::closes` |
|---|---|---|
| A failover | Every call names offsets and a generation, and is repeated. | `close_in_a_rack_cut_…`, against a replay of the whole logs |
| One copy with a tail | The seal accepts the tail. Without one it waits. | The same |
| A move or rebuild | The reader has no state on a node. | The same, with a wiped node |
| A forced recovery and its repair | See above. | `time_at_which_a_lost_debit_…` |
| Backup and restore | Offsets and logical times survive, so closes from before the restore are equal. | `restore::accounts` |
| Retention | The error has the earliest time, to the millisecond. | `trimmed_and_future_times_…` |
| A full disk | A seal uses the reserve, like that of a snapshot. | `day_closes_on_full_disks` |
| Access lists | Each prefix needs `read`. A node checks that before each reply, and hides counterparties as for `History`. | `api::access::read_only_role_…` |
| A wrong clock | Payments through a group whose logical time is ahead count later, at both ends. A slow leader refuses the time until it has reached it. | `payments_of_a_group_whose_logical_time_…` |
| The rolling upgrade | `UPGRADE_NOT_FINALIZED` below format version 7. Nothing new is stored. | `upgrade::rolling_upgrade_…` |

The simulator checks the search by logical time under its faults. It does not run the reader.
