# What the fixes of 0.6.0 cost

33dc8fce (0.5.0) and 560ed89f ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores. No run had a violation or a failed call.
The first run of 0.5.0 had 3.5% of CPU steal in its payments, and the others at most 0.1%. The fixes after 560ed89f are not measured.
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
The payments ran under [the script that samples the nodes](../node/where-the-time-goes.md). The fixes after eb81a258 are not measured.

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
