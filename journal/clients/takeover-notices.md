# Clients learn of a takeover in one step

## Problem

With 600 nodes, all groups were fenced 379 ms after a cut, but the longest call took 1,058 ms. The losing rack held calls with `no_forward`. A client asked the other replica after 50 ms,
once per ten answers, and each answer redirected the groups of one node.

## Options

| Option | Verdict |
|---|---|
| The winner's replies name its rack | Prototyped, and enough under load. But a client first needs a reply, and has none if all leaders are in a rack that hangs. |
| **Each winner sends a notice on its `Batch` streams, from the claim on** | Chosen. It needs no call, no loser and no rack name: the client knows the sender's rack. |
| Losers send notices too | Not built. They know 50 ms later, and their refusals already name the peer. |
| **Losers refuse every call** | Chosen too, for a client without a stream to a winner, and for 0.6.0's clients. A replica that only lacks the witness still holds calls with `no_forward`. |
| Redirect all groups at the notice | Rejected. A client with one group would connect to 300 nodes. A group follows when it has a call. |
| Send all notices at once | Rejected by estimate: 3,000 streams would take about 30 ms from the thread that fences. They are spread over 0.1 ms for each stream, and a client needs only one. |

A group follows each notice once, so a wrong one costs one refusal. The notice of its own replica counts again, because that node may not have detected the cut at the first. The later of two racks wins.
A client connects to the followers of its groups from its second second on. With all leaders in one rack it would otherwise hear no notice, and start its handshakes in the failover.
That doubles the connections of a client with few groups. Its gain was not measured by itself.

A node that forwards uses its own shard's state. It forgets all leaders, expects them in its rack, and repeats the attempts that may be repeated. A node without replicas sees no cut, and still asks the other replica.

## Results

Simulated, in ms. Each figure is one deterministic run of `twinlog-sim benchmark`. Other work landed between the rows.

| 600 nodes, 2,000 appends/s, a cut | Longest call | All fenced |
|---|---|---|
| Before | 895 | |
| Losers refuse, and new streams get a notice | 387 | 382 |
| Notices on all streams, dedicated hardware | 361 | 348 |

| 40 nodes, 10,000 appends/s, dedicated hardware, with notices | Longest call | All fenced |
|---|---|---|
| Cut, leaders in both racks | 80 | 82 |
| Cut, leaders in the preferred rack | 70 | 72 |
| That rack hangs, or loses power | 197 | 196 |

So calls end with the last fence, and the rest is detection and the witness. **The refusals gave most of the gain in a cut.** The notices matter where no loser answers:
a client's first call after a rack had hung took 86 ms without them, and under 40 with them.

On a quiet machine with `node-shape-leader-faults`, three runs each, the notices changed little, because 16 busy clients probe 20 leaders quickly:

| Stall | Refusals only | With notices |
|---|---|---|
| Cut | 85, 82, 84 | 81, 84, 84 |
| A leading node hangs | 189, 189, 194 | 190, 189, 192 |
| The leaders' rack hangs | 220, 214, 218 | 210, 211, 219 |

With the [faster detection](../protocol/quiet-takeover.md) too, and all leaders in the preferred rack, the simulated stall at 40 nodes is 57 ms for a cut, 148 for a node's hang and 111 for the rack's.
At 600 nodes and 2,000 appends/s it is 126 ms, with a p99 of 94 in the worst second. That combination was not measured on real processes here.

## Not kept

- **Deleting `MAX_PROBES_PER_PERIOD`.** One node that hangs sends no notice, and can lead 1,000 groups.
- **A first probe after 20 ms instead of 50.** The simulated hang of a rack fell from 197 to 168 ms. But a follower now credits a client's wait of 50 ms to its leader's silence, and notices by itself that steady traffic has stopped.

## Where features meet

A notice only selects the node of an attempt. The rules for repeats are those of any redirect, so the model is unchanged. `rack_cut/notices.rs` simulates the first row.

| Feature | Effect |
|---|---|
| Failover | Flaps, a split takeover, a winner that dies after its notice, and a client that reaches one rack each cost refusals, and no stall beyond the takeover. |
| One copy with a tail | A solo leader in the losing rack keeps serving. Its group returns after one refusal. |
| Move or rebuild | Any placed node of the winning rack is tried. A group within one rack does not move. |
| Forced recovery and repair | None. Generations are checked at each reply. |
| Backup and restore | Their routed calls follow too. A consumer's fetches do not. |
| Retention; wrong clock | None. Notices have no time. |
| Full disk | A winner with a full disk leaves its groups to the losers, who do not refuse those calls. |
| Access lists | A notice tells only what any reply's header would. |
| Rolling upgrade | Only a stream with `twinlog-report-progress` gets a notice. Clients and nodes of 0.6.0 take it for an empty reply, and send none. |
