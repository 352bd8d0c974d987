# A holder gave up entries that it had protected

Credits and `tail_protected` replies rely on a tail. A holder with an intact disk still dropped such entries before the peer had them, so one lost disk broke the trial balance.

| Cause | Before | Now |
|---|---|---|
| The budget, the limit on files, a full disk, or a snapshot without space | Trim | The tail is sealed, and stays. |
| An I/O error in the scrub | Trim, to prevent an adoption | A flag prevents that. |
| A slow, paused, restarted or disconnected holder | Deletion at the next fence, up to 13 minutes before the end of the backfill | Deletion after the backfill |
| A drain or a stop, with a lost or refused prefill or without another holder | The same | The same. `drain-node` and `remove-node` wait for that. |
| A restarted leader whose new tail could not adopt the old one | The same | The same |
| The fence without a holder before a learner is promoted | Deletion, while the learner lacked the last entries | Deletion once the register names the pair |

The fix is T8's *retained* mark. The holder grants it and the leader waits for it, so a trim cannot race with a credit. It also replaced the guess that the holder's
`tail_disk_percent` equals the leader's.

| Option | Verdict |
|---|---|
| One tail with a prefix, a gap and a suffix | Saves a fence per group at the budget, but changes the chains on disk, and covers no change of holder. |
| **Seal the tail, and keep it beyond its epoch** | One rule for all causes. The next holder continues the protection if it has the space. |
| The register names the earlier holder | A backfill ends without a register write, so a restarted leader would not know which of several tails to name. |
| **`cluster recover` lists the retained tails from the nodes' status** | Needs no durable reference. It cannot see a node that is down, so the plan names such candidates. |

Costs: a full holder frees its retained tails only after another node has their entries. A leader that restarts forgets its earlier holders, which then keep their
tails until the group is paired. A recovery from several tails takes a new generation, even if together they have every write.
