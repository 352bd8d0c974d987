# When a write has two copies

## Problem

After a rejoin, a leader reported two copies while the register still named it alone. In that state it is elected without its
peer, on any disk that has the first entry of the fence's epoch. The same holds after a move, and while a fence can still land.

## Options

| Option | Verdict |
|---|---|
| A rebooted replica with a paired epoch above the register's waits for its peer | A snapshot from before the rejoin looks like a lone survivor. Not built. |
| Commit nothing until the register names the pair | A follower's restart in a witness outage would stop all writes. Not built. |
| Report two copies while `is_register_paired` is set | Every election clears it, so a leader's restart in a witness outage would lose the second copy. Not built. |
| Followers read the register after each rejoin | One more witness call per group, and a compacted log cannot rule out a later fence. Not built. |
| The log says that the register names the pair (chosen) | One more entry per rejoin, and no change of the format. |

An epoch start whose `two_copy_index` is its own index carries that statement. No earlier release writes that value, so after an
upgrade a group's first leader reads the register before it reports two copies.

Release 0.3.0 takes the value for an index. After a rollback to it, a replica that restarts with such an entry uncommitted can
count the uncommitted entries before it as two copies, until it hears from its peer.

## Mistakes of the first version

A model tester of pass 1 found these.

- A move held its replies only while no register call had failed, so a stall of 0.8 s gave replies with one copy. It now holds them for 3 s plus four round trips.
- A move that became ready in a witness outage sent its fence, so a healthy pair refused `min_copies = 2`. It now starts within 200 ms after a register reply.
- A solo leader whose peer had caught up needed no probe, but now reported one copy. It needs the probe.

The scripts `move_acknowledges_one_copy` and `move_in_witness_outage_refuses_payments` show the first two.

## Cost

- Two copies start one witness round trip later after a rejoin, and a move holds its replies for one more.
- If a fence was attempted during a witness outage, writes have `copies = 1` and `min_copies = 2` is refused until the witness is back.
- A rejoin takes two subterms.
