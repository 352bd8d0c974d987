# With 100,000 groups on two nodes, a restart saturated the event loop

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The status called 96% of the groups unavailable. On a busy machine no group paired within a minute, and the peer was
  suspected 41 times.
- **Cause:** Every group that waited for a leadership transfer was reconciled at each tick. And all groups resynchronized in one
  iteration, which delayed the heartbeats, caused the next suspicion, and so repeated itself.
- **Fix:** Those groups wait in a queue. Beyond the first 4,096 groups of a peer, 256 resynchronize per tick. With only the queue,
  the second cause still kept every group on one copy.
- **Tests:** The script of this name.
- **Cost:** The last of 100,000 groups starts its rejoin 19 s after the link returns.
