# An outside check of transfers, holds and snapshots

A model that wrote none of the code read the code behind each promise, and aimed faults at it on real processes. All runs used a debug build on a busy machine.

## Promises

1. An acknowledged transfer debits once and credits once, and a repeat has the same outcome.
2. Balances, holds and credits in transit keep their sum through crashes, cuts, moves, trims and forced recoveries.
3. A hold resolves once, and expires within a second of its deadline.
4. Every trial balance is 0, whatever the clocks show.
5. The documented steps repair a stopped channel.
6. An import loses no money silently. Bad input and a wrong role change nothing.

## Method

`testing/reproductions/recovery/transfers_under_faults.py` runs 24 clients with generated stubs against 6 nodes and 12 groups, and `scan --all` in a loop.
A run has 2,000 to 11,000 calls. Afterwards it repeats every call, and compares each balance with the replies. Unless the scenario trims or repairs, it also counts
each credit and each resolution of a hold in the logs. A plain `add` of 1 makes it fail. In a scenario with a repair, only the trial balances after the repair count.

## Results

| Scenario | Result |
|---|---|
| Random kills, pauses, delays and cuts, also with trims; overlapping failovers with jitter; moves and wipes; full disks; reboots of all nodes in a cut | No violation |
| In a cut: the survivor is wiped, also after its holder has died or rebooted; the whole leading rack is wiped | No violation |
| A survivor and its holder are wiped; a rack is wiped while a node of the other is down or catching up | **The trial balance is not 0.** The repair steps now restore every balance. |
| A tail has dropped entries at its budget, and then one disk is wiped | **The trial balance is not 0.** Shown with a budget of 0, and fixed only for that. |
| Three losses of a rack with `tail_disk_percent = 0`, without a repair | No violation |
| The upgrade from 0.4.0; clocks of one rack off by 30 days; repeats after the window; roles; bad input; the examples for the command line, Python and Java (all without load) | As documented, except below |
| 600 holds with different timeouts | Expired at most 250 ms late |

After the last fix, 18 runs of 15 scenarios had no violation. Three of those scenarios were variations that the script does not have.

| Defect | Fix |
|---|---|
| The repair of a stopped channel [lost credits](../bugs/recovery/reconciliation-drops-credits.md). | `Reconcile` drops nothing. |
| The export of a trimmed group omitted open holds and pending credits, so an import did not refuse it. | It has them. |
| After the clocks of both racks were a year ahead for 3 s, `Seal` rejected the time of every snapshot. | Its limit depends on no clock. |
| With `tail_disk_percent = 0`, a new tail released credits just before it dropped their debits. | Such a tail protects nothing. |
| Neither `recover` nor the runbook said that the trial balance can break, or that an idle channel does not stop. | They do. |
| The documented copy of a ledger by `export` always failed. The settlement example failed on a balance of 0. A denied snapshot named only the permission `Trim`. | Corrected |

## Open

This was the state at the check. [The repair](../ledger/channel-repair.md) came later.

- Credits that flow during a cut rely on copies in one rack. Groups pair again one by one, so the other rack has some credits before their debits.
  Only waiting for the other replica avoids that, as `tail_disk_percent = 0` does. The default keeps credits flowing.
- At its budget, a tail drops the entries on which credits have relied. It could keep those and drop the later ones. That changes the tail protocol, its storage and the model, and was not attempted.
- The repair is manual, and one lost rack stopped over 50 channels of 12 groups. `repair_channels` in `transfers_support.py` is the algorithm for a command. Nodes should also compare idle channels.
- While a group's timestamps are in the future, its holds do not expire.

## Not tested

Rates above a few hundred calls per second, more than 12 groups under faults, the relays above 64 nodes, `OUTBOX_FULL`, corruption, restored disks, trims by retention (the logs were too small),
a rack evacuation, TLS under faults, and a second repair of one channel. Duplicate deliveries arose only from pauses and failovers, and none was replayed on purpose.
