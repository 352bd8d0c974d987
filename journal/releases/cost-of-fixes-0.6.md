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
