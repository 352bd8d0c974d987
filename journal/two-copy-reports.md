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

## Cost

- Two copies start one witness round trip later after a rejoin, and a move holds its replies for one more.
- If a fence was attempted during a witness outage, writes have `copies = 1` and `min_copies = 2` is refused until the witness is back.
- A rejoin takes two subterms.
