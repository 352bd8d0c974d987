# The stalls of unary calls, and the cost of forwarding

Figures are three alternating runs of 2 to 4 s on a 32-core virtual machine that ran nothing else.

## The stalls were in the load generator

Healthy unary runs had stalls of 25 to 36 ms that reached all clients together, while the p99 at the leader stayed under 4 ms. The guess was the forwarding node's client thread.
But all clients are threads of one process, which lacked the two remedies of `tail-latency.md`: it purged freed memory on its load threads, and ran on the CPU of the disk's interrupts.
It also had only 128 permits per thread. The three changed together, so their shares are unknown.

| peak-payments.toml, unary, 50,000/s | p99 (ms) | Worst second | Node CPU (µs) |
|---|---|---|---|
| Before | 10.4 (contended host), 11.5, 19.9 | 11, 28, 27 | 210, 229, 224 |
| The corrected generator alone | 5.3, 6.1, 5.4 | 5.5, 6.5, 5.9 | 227, 229, 226 |
| And nodes that pace their polls at 1 ms | 7.9, 7.8, 7.8 | 8.2, 7.9, 8.0 | 161, 173, 166 |

With the default pacing and LTO, 130,000/s had a p99 of 10.2, 13.2 and 10.5 ms, at 94 to 101 µs.

The documented retry loop, and the generator, now keep the hint of each group. Before, half of all calls were sent twice throughout a cut. That gain was not measured again.

## One `Batch` stream through another node

Each forwarded call is a future in a `FuturesUnordered`. The stream took one result per turn of its loop, and sent it in a message of its own. By reading, Tokio's cooperative
budget also made the set poll all ready futures in vain after each 128 operations. Now up to 256 results are taken outside that budget, and share a message.

| `batch_throughput`, 4,000 calls in flight | At the leader (1,000/s) | Through another node |
|---|---|---|
| Before | 350, 383, 413 | 187, 191, 228 |
| After, with paced polls | 413, 364, 479 | 228, 226, 281 |

That is 55 to 62% of the direct rate, from 50 to 55%, and below the target of 70%. The reported tenth did not appear with this Rust client. A client that pays much more for
each message, such as one in Python, would explain it.

The forwarder's profile is then led by copies of its futures and by cache misses in them. They are smaller now, without a visible gain: 53 and 57% on a busy machine, against 50% in one earlier run. The next step is to
forward a batch without a future for each call.
