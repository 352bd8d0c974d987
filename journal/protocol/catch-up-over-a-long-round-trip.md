# Catch-up over a long round trip

## Problem

The first run on 600 machines cut the racks for 20 s, healed the link, and cut the power of one rack 15 s later. Nearly
all groups were paired within 5 s of the heal. The busiest group (3% of the load, 4,500 writes/s) was not, its only copy
was in the rack that lost power, and it was unavailable until that rack returned: 81,127 of 11.25 million writes missed.
No acknowledged write was lost.

Its nodes had one core each and were saturated, so a round trip took 100 to 200 ms. Catch-up sent one round of 128 KiB
per flush of the peer, which is about 1 MB/s there. On one machine a round trip is 2 ms, so no test had shown this.

## Options

`workloads/distant-hot-group.toml` reproduces it: a cut of 10 s, and a round trip of 150 ms until 19 s after the heal.
Three runs each, side by side on a busy machine with the data on tmpfs:

| Rule | Paired after the heal (ms) |
|---|---|
| One round in flight | 19,220, 19,216, 19,105: only once the delay ended |
| The next round starts after 16 ms at the latest, up to 2 MiB in flight | 3,088, 3,071, 3,103 |

Larger rounds were not tried, because a round prolongs one flush of the peer, and that is the catch-up p99 on a fast
network. The interval changes nothing while the round trip is below 16 ms.

## Left as it is

The same pair of nodes also had five silences of 200 to 400 ms in two minutes without any fault. Each counts toward the
rejoin delay, which then adds up to 4 s on one copy. Ignoring short silences would also undamp a flapping link.
