# Bounding what one client can occupy

## Problem

One client must not exhaust a node's memory or starve the others. With tonic's generated server, a client could:

| Behaviour | Memory, from reading the source of tonic 0.14 and prost 0.14 |
|---|---|
| Send only the 5-byte prefix of a 4 MiB message, on 1,024 streams | The decoder reserves the announced length: 4 GiB of address space per connection, resident as the bytes arrive. |
| Send one large message on each of many streams, and keep them open | Each stream keeps its largest buffer. |
| Send 4 MiB of empty records | 2 bytes on the wire become about 100 in memory: 200 MB from one message. |
| Send 4,096 reads of 1 MiB, and not read the replies | 4 GiB from a request of 20 KB. |

## Options

1. **Small limits on streams and messages.** A record may have 1 MiB, and plain clients need hundreds of concurrent
   unary calls. The product of any usable limits is gigabytes.
2. **A tower layer that charges body bytes.** It cannot see the buffers that tonic keeps or the expansion in prost. It
   would have to charge each stream its high-water mark for life, which fills the budget of a well-behaved client.
3. **Reserve each read's largest reply at admission.** A `Get` may return 3 MiB and usually returns 300 B. A 64 MiB
   budget would allow 21 concurrent gets.
4. **Own gRPC framing for the `Log` service, with exact charges** (chosen). It is 130 lines on hyper's bodies. tonic still
   does HTTP/2, routing, statuses and the other services. None of the first three was built.

## How it works

Budgets nest: stream, IP address, node. A message is charged from its prefix on, a call until the shard answers, and a
reply until HTTP/2 drops its bytes. Three rules keep this free of deadlock and of wrong answers:

- Calls leave 4 MiB of each budget free. So the node can still read a message in order to refuse its calls.
- The result of a read is replaced by `OVERLOADED` if it does not fit. The result of a write is never replaced.
- A stream's task outlives its client until the shard has answered. Otherwise a reconnect would reset the charge.

A client is an IP address and not a certificate, because the instances of a service share one certificate.

Memory limits do not share the CPU. The FIFO intake of [node-speed.md](node-speed.md) does that.

## Clients that stall or cancel

Three faults were seen on real processes: 30 to 100 subscribers that stopped reading made appends from their address
fail, 21 calls that expired during a pause of the node closed their connection, and the 1,025th subscription of a
connection made every later call hang in the client's library.

| Attempt | Result |
|---|---|
| Raise `h2`'s limit of cancelled, unseen streams from 20 to 16,384 | Not enough. The test with 3,000 cancelled calls then met a second limit, `too_many_data_frames`: `h2` charges each unread frame 256 bytes against half the connection window, so 2,100 small requests closed the connection. `hyper` does not expose that budget, so the window went from 1 to 4 MiB. |
| Admit replies by priority: new subscriptions, their replies, other reads, then writes | Appends and gets keep working at once. Other subscribers of the address stay blocked for as long as the stalled ones stay. |
| End a stalled call from its body | Not possible: `hyper` does not poll a body without window, and `h2` never returns bytes. So a response hands over chunks of 32 KiB, and a task can drop the rest. |
| End a stalled subscription with a status after the dropped rest | A wrong guess. The status follows half a message, and `tonic` reports "Unexpected EOF decoding stream" instead of it. |
| Read the dropped reply again when the subscriber continues (chosen) | Committed records do not change, so the bytes are the same. 100 stalled subscribers and a new one all get every record. Other calls cannot be repeated, and still end. |
| Smaller replies under pressure | Not built: one append of 2 MiB is the smallest reply, so 30 subscribers would still fill the budget. |
