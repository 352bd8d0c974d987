# Thousands of connections, and their handshakes

## Problem

200 clients with TLS never recovered from their start. Handshakes ran on the thread that serves calls, calls timed out,
and the clients reconnected. A node at the user's size can have thousands of clients, and two links from each of 600 nodes.

## Idle connections

4,000 connections from one script to one node, one run each, on a busy machine. Memory is the growth of the resident set.

| | 0.2.0 | Now | 0.2.0 with TLS | Now with TLS |
|---|---|---|---|---|
| KiB per connection | 17.4 | 15.7 | 26.0 | 24.7 |
| KiB with an idle `Batch` stream | 31.4 | 24.5 | 40.0 | 33.4 |
| CPU of the clients' thread while they open (ms) | | | 14,035 | 1,373 |
| The same in 30 idle seconds, one ping each (ms) | 501 | 423 | 712 | 780 |

So 4,000 Rust clients with TLS cost 130 MiB and under 3% of a core. The old limit of 4,096 left no capacity for forwarding nodes,
and 256 per address none for a host with 200 clients that reconnect. They are now 16,384 and 4,096. This memory is not
part of the memory budget, apart from 4 KiB per stream.

## Handshakes

Each listener runs its handshakes on a thread of its own, 64 at a time, and skips a client that has already closed its
connection. A slow client gives up its permit after 100 ms, or 64 of them would block all others. The peer listener has
its own thread, so a storm of clients does not delay a rejoin.

Thread CPU time of the server in µs, for mutual TLS 1.3 in memory, three alternating runs of 200 handshakes:

| Keys, key exchange | Handshake | ring | aws-lc-rs |
|---|---|---|---|
| P-384, P-384 (as 0.2.0 ran) | Full | 3,424, 3,517, 3,381 | 929, 950, 643 |
| | Resumed | 1,004, 1,070, 714 | 290, 300, 208 |
| P-384, X25519 (certificates of 0.2.0) | Full | 1,759, 1,772, 1,764 | 510, 502, 518 |
| P-256, X25519 (new certificates) | Full | 196, 266, 267 | 173, 236, 242 |
| | Resumed | 83, 111, 110 | 62, 84, 86 |
| Encrypting and decrypting 300 B | | 0.55, 0.74, 0.73 | 0.61, 0.85, 0.88 |
| The same for 16,000 B | | 5.2, 7.8, 7.9 | 4.4, 5.1, 5.2 |

The guess was that the library mattered. The curve did: ring has only generic code for P-384. With P-256, aws-lc-rs saves a
tenth of a handshake and costs a little more per call, and it adds a large C build to every program that uses the Rust
client. So ring stays. A cluster with certificates of 0.2.0 gains a factor of seven from a new CA and new certificates.

Listing X25519 first changed nothing, as a profile showed later: a rustls server ranks the groups itself, post-quantum
ones first, then P-384, then X25519 and P-256, which its source calls weakened. So listeners no longer have P-384. That
trades a 192-bit key exchange for a 128-bit one, the strength of the keys and the cipher. If that is not acceptable, or a
post-quantum exchange is needed, aws-lc-rs is the way: even its P-384 is three times as fast.

Sessions are resumed with tickets, because the server's default cache holds 256. A resumption does not verify the client's
certificate again, so the listener checks its expiry. Tickets do not survive a restart of either side, so they help after a cut only.
