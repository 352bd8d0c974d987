# Failover: what the bugs taught

## Invariants

- One claim in the witness decides a rack cut. When each register decided its own race, [leaders stayed in both racks](rack-cut-splits-leaders.md), and credits between them waited.
- The rack that writers reach should win. [Readers](one-client-attracts-takeover.md) rank lower, and [waiting subscriptions](lost-subscriptions-attract-takeover.md) prove no contact.
- A node must check that the fault is not its own. [One that receives nothing](inbound-cut-fences-healthy-peer.md) must not fence its peer, and [an isolated one](isolated-node-takes-over-healthy-groups.md) lets its peers go first.
- A proof of leadership does not survive [a long pause](pause-keeps-earlier-probe.md) or [a change of the peer](former-peer-confirms-read.md).
- A candidate that suspects its leader [enters the next term only after it has won at the witness](losing-candidate-deposes-leader.md), or it would depose the leader at the heal.

## Recurring causes

- A sign of life counted as health. [Handshakes](reconnects-prevent-failover.md) ended a silence, and [any register call](rebooted-node-renews-claim-without-end.md) renewed a claim.
- Each repetition restarted a timer, so the wait had no bound. That happened with [cancelled fences](cancelled-fences-starve-replies.md) and with [a node's own slow flushes](slow-node-never-suspects-hung-peer.md).
- A timeout was shorter than a healthy operation on [a slow disk](slow-successor-loses-transfer.md) or [a slow link](slow-link-restarts-transfer.md), so the operation kept restarting.
- The detection assumed that a cut is silent in both directions, but a cut can [reset connections](rack-cut-with-resets-splits-leaders.md) or [affect one direction](one-way-cut-lets-both-racks-win.md).

## Rejected fixes

- [Leading before the own vote is durable](losing-candidate-deposes-leader.md) would save a flush, but the model check found two leaders of one term.
- [Validating a node record only by its boot ID and counter](storm-discards-successful-fences.md) is unsafe, because a late write on a restored store matches both.
- [Repeating the check of inbound connectivity](inbound-cut-after-answered-probe.md) would delay a real failover.
- [Counting short connections over several seconds as a failure](reconnects-prevent-failover.md) would stop a link that is often reset but works in between.
