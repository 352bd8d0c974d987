# An outside check of retained tails and the repair of channels

A model that wrote none of the code read the code behind each promise, and aimed faults at it. All runs used a debug build on a busy machine.

## Promises

1. A `tail_protected` write survives the loss of one disk, also at the budget and after a change of holder.
2. A holder that stops gracefully still allows a recovery without `--accept-data-loss`.
3. `drain-node` and `remove-node` wait while a group relies on a former tail. `recover` names the holder candidates that it cannot reach.
4. After the repair, the trial balance is 0, and the repeat of a lost transfer applies once.
5. The repair is safe under load, and may be interrupted, repeated or run twice at once.

## Real processes

`transfers_under_faults.py` has a scenario for each row. Its checker had excused the loss of any write with `copies = 1`. It now excuses a `tail_protected` one only in a scenario that also loses its tail.
Each scenario ran once, with 3,000 to 10,000 calls, on the binary before the fixes below.

| Scenario | Result |
|---|---|
| Three killed repairs, and then three at once | Right balances. **The summary said "56 of 30 compared channels".** It now has the count of the largest plan. |
| Clients repeat lost transfers before the repair, and again after it | No violation |
| A repair during a cut, and then the loss of a survivor | No violation |
| A second loss of the rack, started at the first line of the plan | No violation |
| The survivor is lost during the backfill of its next holder | No violation |
| The former holder is down at `recover` | The plan names it, and the repair restores every balance. |
| The holders stop gracefully after the survivor's loss, and lose their restart markers | Recovered without `--accept-data-loss` |
| `remove-node` of a former holder during the backfill | It is refused, and the tail survives the loss of the survivor. |

## Defects in the simulator

- A resent `Reconcile` conflicted with its own first attempt. Until the commit, it now gets the same reply. Later it still conflicts, and the command plans again.
- **A [delayed repair created money](../bugs/transfers/delayed-repair-replays-lost-debit.md).** Reading the code found that.

## Full disks

Seeds 3288, 4527 and 32001212 no longer fail, since other changes have shifted them. Nothing fixed their causes. Of 6,000 seeds around them, only 32002208 failed.
In it, both disks are full, and the operator trims at 22.3 s. The follower refuses snapshots until 26 s, and its disk is full again after each download. The groups pair at 33.55 s.
Within a millisecond, 22 kB of new entries fill the disks again, probably the credits that had waited for a second copy. The leader fences, and the deadline precedes the next rejoin,
although both logs are equal and both disks have space. This is not fixed.

## Changed tests

These verdicts come from reading the changes.

| Change | Verdict |
|---|---|
| `outdated_leader_logs_no_credit_without_its_predecessor` | As strict on the promise: the checker's order of credits decides, and a unit test has the bound on terms. |
| `reconciliation_keeps_every_pending_credit` is removed; golden bytes; `credits_after_a_lost_position_*` | As strict. The source logs nothing, and `ListCredits` is now checked without an exception. |
| `*_reconciled` became `*_repaired`; the order and the trial balance after a loss | Stricter |
| Holds in doubt on incomplete channels | Documented behavior. The checker accepts "incomplete" after any trim, even one before the loss, and one scripted test covers that. |
| The hold time below a future timestamp | **Looser:** a new hold's deadline has no lower bound there, and any `HOLD_NOT_OPEN` passes. Only a shard test has the exact times. |
| Due holds by the lower of two times; no retry of lost data | Justified by the documented hold time, and by the client library |
| `disks_that_fill_together_*` | The same assertion, with the precondition that its name states. It no longer counts changes while the last disk fills. |
| `start_with_lost_survivor`, the scripted tests of trims, the holder's trim test | As strict. Each still builds the state that it asserts on. |
| Only retained tails are a copy | Stricter |
| `writes_without_a_holder_do_not_overlap` | As strict, and it also requires a write. |
| `move-rebuild`, `move-withdrawal-old-disk`, `solo-memory-copies` | **Smaller bounds.** The former ones did not finish, so they proved nothing. A reboot during a rebuild in a move is unchecked. |
| The model abandons a recovery whose listed holder is wiped | It matches the timeout of a recovery. |

## Not tested

More than 12 groups, TLS, a repair of credits with the largest headers, and the removal of a former holder that is down, for which no command can wait.
By reading: `--json` prints the plan only at the end, so a killed run lists none of its reversals. They remain in the log.
