# What the fixes of 0.6.0 cost

33dc8fce (0.5.0) and 560ed89f ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores. No run had a violation or a failed call.
The first run of 0.5.0 had 3.5% of CPU steal in its payments, and the others at most 0.1%.
Each cell has the three runs in their order. Latencies are p99 in ms.

`twinlog bench --workload workloads/authorizations-rack-cut.toml`, 150,000 payments/s:

| Measure | 0.5.0 | 560ed89f |
|---|---|---|
| Healthy | 7.4, 5.9, 6.7 | 5.3, 5.6, 5.7 |
| One copy | 9.8, 6.5, 6.6 | 6.4, 6.6, 7.1 |
| Catch-up | 24.8, 31.9, 13.2 | 16.1, 20.6, 14.8 |
| Stall of the cut | 96, 91, 90 | 86, 104, 103 |
| Stall of the hung rack | 315, 206, 240 | 235, 253, 265 |
| Node CPU per payment, µs | 66.7, 66.9, 67.1 | 67.2, 66.8, 66.7 |

`twinlog bench --workload workloads/transfers-rack-cut.toml --rate 50000`:

| Measure | 0.5.0 | 560ed89f |
|---|---|---|
| Healthy | 5.6, 5.5, 5.4 | 5.5, 5.6, 5.4 |
| One copy | 8.4, 9.7, 6.3 | **56.8, 13.3, 10.1** |
| Catch-up | 12.0, 15.3, 14.8 | **21.0, 17.0, 21.0** |
| Stall of the cut | 245, 266, 328 | 324, 321, 323 |
| Node CPU per call, µs | 178, 174, 175 | 174, 176, 173 |

Payments without transfers show no cost beyond the spread of the runs. Transfers are slower on one copy and in the catch-up. The cause was not isolated.
The candidates are the [holder in the other rack](../ledger/holder-in-the-other-rack.md) and the [cursor for a repair](../ledger/records-for-a-repair.md), both of which stay.

## With the claim, the admission rule and the copies of debits

33dc8fce and eb81a258 ran in the same way. No run had a violation or a failed call. The first run of 0.5.0 had 4.9% of CPU steal in its payments, and the others at most 0.3%.
The payments ran under [the script that samples the nodes](../node/where-the-time-goes.md).

| Payments | 0.5.0 | eb81a258 |
|---|---|---|
| Healthy | 8.3, 6.7, 6.7 | 7.0, 6.9, 7.7 |
| One copy | 17.4, 8.2, 9.0 | **19.5, 12.4, 13.6** |
| Catch-up | 54.2, 18.8, 20.7 | 31.5, 17.6, 32.5 |
| Stall of the cut | 122, 96, 88 | **253, 232, 223** |
| Paired after the cut, s | 2.6, 1.9, 1.7 | **2.8, 2.7, 2.6** |
| Stall of the hung rack | 294, 283, 307 | 241, 209, 250 |
| Node CPU per payment, µs | 68.0, 67.6, 66.9 | 64.6, 64.6, 64.6 |

| Transfers at 50,000/s | 0.5.0 | eb81a258 |
|---|---|---|
| Healthy | 5.6, 5.6, 5.3 | 5.9, 6.0, 6.3 |
| One copy | 19.5, 7.6, 6.9 | **15.9, 43.0, 24.9** |
| Catch-up | 17.8, 12.9, 12.0 | **23.4, 20.7, 38.0** |
| Stall of the cut | 325, 247, 225 | 264, 350, 278 |
| Node CPU per call, µs | 175, 174, 172 | 180, 178, 186 |

In a cut, 0.5.0 left busy nodes without transfers their leaders. With [the claim](../protocol/takeover-claim.md), four nodes lead all groups, which explains the longer stall and probably
the p99 on one copy. That now misses 10 ms. The further cost of transfers was not isolated.

## With the second copy of the WAL

33dc8fce and 80e3d96d ran the payments in the same way, without the sampling script. The first runs had 0.9 and 1.3% of CPU steal, and the others at most 0.1%.
No run had a violation, or acknowledged a write on one copy outside its faults. The fixes after 80e3d96d are not measured.

| Payments | 0.5.0 | 80e3d96d |
|---|---|---|
| Healthy, p50 | 3.2, 3.0, 3.1 | 3.9, **5.2**, 3.3 |
| Healthy | 6.6, 6.1, 6.5 | 8.1, **35.4**, 7.1 |
| One copy | 10.1, 7.3, 8.7 | **18.1, 24.0, 18.5** |
| Catch-up | 26.0, 18.4, 24.0 | **1,000 (the timeout)**, 49.7, 21.1 |
| Stall of the cut | 91, 91, 99 | **330, 246, 280** |
| Paired after the cut, s | 2.0, 1.9, 1.8 | **8.6, 3.6, 2.7** |
| Stall of the hung rack | 295, 312, 271 | 285, 258, 271 |
| Failed calls, with those of unknown outcome | 0, 0, 0 | **86,010**, 0, 0 |
| Bytes written per payment | 2,087, 2,102, 2,090 | **2,979, 2,901, 3,035** |
| WAL, GB | 6.4, 6.6, 6.5 | 11.9, 11.6, 12.6 |
| Node CPU per payment, µs | 68.5, 68.1, 67.4 | 65.9, 60.0, 64.5 |

The slow runs have fewer and larger flushes and less CPU time, which fits a saturated disk. Eight nodes share one here, and its latency was not measured.
Of the failed calls, 56,135 were `OVERLOADED` and the rest timed out, and groups went back to one copy 3 s after the cut. Reading the code found no cause but load.
Clients and key lookups shed calls that way once they have waited, and a flush of 500 ms makes a leader fence its peer.
Each node gives transfers at least 32 MiB/s and three times its append rate, whatever the latency of its flushes, and eight nodes add that to about 450 MB/s on one disk. No run has confirmed this.
The fix stays, because it prevents a loss. A flush has 4 to 5 pages at this rate, so one page of parity per flush would cost about a quarter as much. It needs frames that start on a page, and is not built.

## With the credits that wait for both racks

33dc8fce and 57965510 ran both workloads in the same way, without the sampling script. No run had a violation. The commits after 57965510 are not measured.
**The first run of 0.5.0 had 26.6% of CPU steal in its payments**, so compare with its other two. All others had at most 0.1%.
Latencies and stalls are in ms. A pair is p50 / p99.

| Payments | 0.5.0 | 57965510 |
|---|---|---|
| Healthy | 14.6 / 38.8, 2.7 / 5.6, 2.9 / 6.1 | **3.4 / 7.5, 3.3 / 10.7, 3.5 / 10.3** |
| One copy | 16.5 / 50.4, 3.7 / 6.8, 3.6 / 6.8 | **4.4 / 11.5, 4.3 / 11.7, 4.4 / 9.2** |
| Catch-up | 31.3 / 155.6, 5.4 / 16.8, 5.9 / 42.1 | 7.3 / 18.6, 7.0 / 18.4, 9.3 / 39.1 |
| Stall of the cut | 148, 98, 92 | **297, 261, 250** |
| Paired after the cut, s | 3.4, 1.8, 1.9 | **2.9, 2.7, 4.2** |
| Stall of the hung rack | 1,000 (the timeout), 261, 263 | 277, 210, 255 |
| Paired after the hung rack, s | 12.7, 2.4, 2.2 | 2.5, 2.4, 2.6 |
| Failed calls, with those of unknown outcome | 2,709 (all `OVERLOADED`), 0, 0 | 0, 0, 0 |
| Bytes written per payment | 1,963, 2,117, 2,114 | **3,018, 3,040, 2,989** |
| WAL, GB | 5.4, 6.7, 6.7 | **12.6, 12.6, 12.3** |
| WAL flushes, thousands | 71, 396, 380 | 288, 297, 256 |
| Node CPU per payment, µs | 61.4, 66.4, 66.4 | 64.3, 63.7, 64.5 |
| Memory of the largest node, MB | 798, 717, 754 | 789, 773, 757 |

| Transfers at 50,000/s | 0.5.0 | 57965510 |
|---|---|---|
| Healthy | 2.9 / 5.8, 2.7 / 5.3, 2.8 / 5.5 | 3.0 / 6.1, 2.9 / 5.9, 3.0 / 6.1 |
| One copy | 3.9 / 9.4, 3.7 / 13.5, 3.9 / 7.6 | **4.5 / 48.4, 4.9 / 27.3, 5.0 / 16.1** |
| Catch-up | 4.5 / 14.6, 4.5 / 11.3, 4.4 / 11.6 | **5.7 / 24.0, 5.2 / 20.3, 5.2 / 17.4** |
| Credits, healthy | 3 / 7, 3 / 7, 3 / 7 | 4 / 8, 3 / 8, 4 / 8 |
| Credits, one copy | 4 / 18, 4 / 19, 4 / 9 | **5 / 70, 5 / 40, 5 / 26** |
| Credits, catch-up | 5 / 14, 5 / 11, 5 / 12 | **6 / 1,383, 6 / 1,221, 6 / 1,251** |
| Most pending credits | 6,378, 6,966, 7,014 | **20,146, 18,258, 18,498** |
| Stall of the cut | 336, 264, 237 | 314, 303, 365 |
| Paired after the cut, s | 1.5, 1.5, 1.5 | **2.0, 1.7, 1.7** |
| Stall of the killed node | 82, 76, 78 | 92, 62, 75 |
| Paired after its restart, s | 1.3, 1.1, 1.3 | 1.3, 1.3, 1.3 |
| Failed calls, with those of unknown outcome | 0, 0, 0 | 0, 0, 0 |
| Bytes written per write | 3,132, 3,149, 3,140 | **4,963, 5,037, 4,951** |
| WAL, GB | 4.0, 4.1, 4.1 | **8.0, 8.0, 7.9** |
| Node CPU per call, µs | 179, 173, 175 | 181, 178, 183 |
| Memory of the largest node, MB | 723, 703, 699 | 742, 738, 747 |

The WAL has about twice the bytes, and a write costs 43% more bytes on the disks for a payment and 58% more for a transfer. Two of three runs of the payments miss a healthy p99 of 10 ms.
In a catch-up, the p99 of credits is about a hundred times that of 0.5.0. That fits the rule that [credits wait until their debits are in both racks](../ledger/credits-wait-for-both-racks.md),
but no run isolated it. No backlog remained once the groups were paired.

The failed calls of 80e3d96d did not recur. No fix is known to have removed their cause, so the known issue stays, at one of six runs.
0.5.0 failed calls too, in and after the pause of the rack, but only in its run with CPU steal.

## What 0.6.0 added to a transfer on one copy

This list is from the code. No quiet machine was free, so no item has a measured share, and none is removed yet. A profile on a machine with a load of 90 had p50s above 80 ms even when healthy, and proves nothing.

| Where | Added work |
|---|---|
| Destination, each delivery | A cold lookup of the channel's `received` row, which a healthy delivery avoids. If it needs the disk, the group's whole inbox waits. Then a second record with the old position. |
| Source, each acknowledgement | A cold lookup of the `settled` row, by itself instead of in a batch. |
| Source, each credit | A copy of the debit in the settlement. |
| Each node, every 250 ms | One iteration checks the repair cursor and the tail's backlog of all its groups. |
| The cut | Four nodes lead all groups, and the WAL has twice the bytes. Payments, which have none of the above, slowed from 7 to between 9 and 12 ms. |

The first three are the records for a repair (X20), so they can be batched, but not dropped. [A patch](../experiments/one-copy-transfer-cost.patch) has two switches for that measurement: `NO_REPAIR_RECORDS=1` bounds their whole cost,
and `DEFER_LOOKUPS=1` makes the second one batch per settlement. The latter is [now built](../ledger/shared-flushes.md#on-one-copy).
