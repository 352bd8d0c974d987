# Who dials a peer, and which connection wins

## Problem

A node pair needs exactly one connection per lane, on which both ends agree, because the shard resynchronizes every
group when a link changes. A crash must be visible within milliseconds, and a paused node must not disturb the links when it resumes.

## Options

1. **Only the lower node ID dials.** This has no races. But during a move only one of the two nodes knows that they
   share a group, and the node that never dials cannot see a crash as a refused connection.
2. **One connection per direction.** This has no races either. But a link would be two connections that fail separately,
   and TCP acknowledgements could not ride on replies, so a quiet node would send up to twice the packets.
3. **Both dial, and the newest connection wins.** The ends can disagree on the order. Also, a node that resumes after SIGSTOP
   accepts every connection that its peers abandoned in its backlog, and each would replace a working link.
4. **Both dial, and the lower ID arbitrates** (chosen). The higher node confirms that it is still there, and then the lower one
   announces its decision. That takes up to two round trips, and only when connecting.

## A wrong guess

The arbiter refuses a connection whose handshake began before the current link was adopted. That was expected to settle every
race, apart from rare ones that a retry would heal. It did not: the retry of a race is the same race, since both nodes
redial at once. See [bugs/overload/twinlog-node.md](../bugs/overload/twinlog-node.md). A random delay of up to 20 ms, only after a link that lasted less
than 1 s, ended that and does not slow the detection of a crash.
