# One claim decides a cut

## Problem

The racks differed only in when they tried, and each register decided its own race. Eight reproductions left leaders in both racks, or gave the groups to a side without payers.
A witness that answers after 150 ms was enough, so no tuning could help.

## Options

| Option | Verdict |
|---|---|
| Scale the second rack's delay with the witness's latency | Rejected. A storm of 4,000 groups lasts from 50 ms to 14 s, and a loser cannot tell a slow winner from a dead one. |
| **One CAS on one key, and a renewal while the takeover makes progress** | Chosen. It only delays fences and campaigns, which are safe at any time, so the model is unchanged. |
| A lease that lasts for the cut, and is released at the heal | Rejected. A reader does not know the age of a value, so a winner that dies without releasing it delays the next cut. 600 nodes would renew it for hours. |
| **The claim has a time, and counts if it follows the last frame from its rack** | Chosen. Frames carry that rack's clock, so a wrong clock does not matter. A value that changes during the cut always counts. |
| Renew while a fence is unfinished | Rejected. A winner with a hung disk would block the losers for ever. |
| Compare the racks' shares of the calls | Rejected. A library client sends each call to its leader, so the share shows the placement. |
| A call that waits as evidence of a client | Rejected. A rack that has just lost its clients has such calls too. An HTTP/2 ping tells the two apart. |
| Keep the leaders of busy nodes without transfers | Removed. A client that reaches one rack lost half of the groups. The setting still offers it. |

## What failed

| Attempt | Result |
|---|---|
| Losers fence locally, and only their register calls wait | The calls left at the heal, and made 20 of 64 groups solo in the losing rack for all later flaps. Leaders now wait, unless the store is silent. |
| The cut ends at the first link that returns | The other links return up to 800 ms later, and both sides fenced for them. The decision now lasts 1 s longer. |
| The same takeover at each flap of 1 s, with replies 300 ms late | 621 register calls for 64 groups, against a limit of 400. Now the losers transfer their leaderships between the cuts, and fenced followers do not read: 87 to 352 in 36 runs. |
| One failed peer counts as a lost rack for the tails too | A credit relied on a tail in its own rack, and the loss of that rack reversed it. That rule still needs two peers. |
| A margin of 1 s alone for the expiry | After a kill and a pause within that time, the survivor yielded for 480 ms and failed calls. A later frame of the claim's writer now ends it. |
| Renew only after a register write has succeeded | With register replies 1 s late and a fast key, the claim expired before the first reply, and 4,000 groups were split. Calls in flight now count too, until the store is silent for 10 s. |

## Cost

In the simulator, which is deterministic, so each figure is one run:

| Case | Each leader stays, as 0.5.0 did there | One rack |
|---|---|---|
| Stall of 1,500 groups at 1,000 operations/s | Under 3 s | 3.4 s |
| Round trips to the witness before a taken group commits | 1 | 5 |

The stalls of a cut (under 100 ms), of a forgotten leader and of a paused rack (under 200 ms) keep their limits on a fast witness. Busy nodes without transfers
now have the stall of [a takeover](takeover-preparation.md), about 220 ms instead of 100. That was not measured again, for lack of a quiet machine.
The faults of the CAS service do not delay this key, so the workloads with a slow witness lack two of those round trips.
A rack with only readers fails over 150 ms later. A node whose whole rack and peers are dead waits 1.2 s.

On real processes at 8,000 appends/s, on a machine with a load of about 90. Each is a single run, of a debug build of the fix and a release build from before it, so only the counts compare well.
No run had a failed call or a violation.

| Workload, with 4,000 groups | Stall before (ms) | Stall after (ms) | Register calls before | After |
|---|---|---|---|---|
| `rack-cut`, which ended split before | 331 | 659 | 10,214 | 14,000 |
| `rack-cut-slow-witness`, in which each leader stayed before | 1,139 | 2,493 | 6,556 | 12,954 |
| `forgotten-leader` | 1,588 | 1,722 | 9,300 | 9,022 |

## Limits

- Nodes of 0.5.0 ignore the key. Their times equal those of the first row of claims, and both releases follow each other's notices.
- If both racks have solo leaders, or the winner fails halfway, the groups that commit alone cannot move.
- With one node per rack, no node can tell its own isolation from a cut.
