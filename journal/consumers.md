# Consumers

Following 4,000 groups took 4,000 subscriptions, each a loop of linearizable reads. At 150,000 records/s nearly every record cost a
call and a proof of leadership.

| Option | Result |
|---|---|
| One long poll per node for all of its groups | Not built. Each poll carries or looks up every group, and a call in this code base has one group. |
| Followers serve too, so that the consumer needs no leader | Not built. A follower learns of a commit later, and does not know the two-copy offset. |
| The leader pushes, and the consumer detects its failure | Not built. It needs a second failure detector, as fast as that of the nodes. |
| **The leader pushes, and the other replica reports when it has taken over** | Chosen. A failover costs the consumer one round trip, and a forgotten leader can only send committed records. |

A feed serves only from memory. Whatever else happens to a watch, the consumer falls back on `Read`, which already has the limits for
large pages, forwarding, and the authoritative errors. So it also works with nodes of 0.2.0, and when only the client is cut off from a leader.
Every page passes through one function that drops what was delivered and refuses a gap, so no race between the two paths can reach the user.

`Consume` runs the Rust client's consumer inside a node. In a rack cut no node reaches all leaders, so ending the stream with a hint, as
`Subscribe` does, would send the caller back and forth. The stream names the stalled groups instead.

`Subscribe` stays a loop of reads. A program with 4,000 subscriptions would otherwise open 8,000 connections.

A later optimization advanced groups outside the loop that told the feeds. Those records then waited for their group's next change, and p99 rose
to over 200 ms while every test passed. Only the benchmark showed it. Advancing a group now records the change itself.

At `fcda01f`, `consumer_latency --duration-s 27` beside `rack-cut` had a p99 of 10.5, 9.4 and 7.6 ms, commit included, with no gap or repeat.
With `--grpc` beside `peak --rate 150000` it had 8.9, 7.6 and 7.7 ms.
