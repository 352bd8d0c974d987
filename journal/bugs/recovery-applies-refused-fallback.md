# A forced recovery can apply an append whose repeat was refused with `logged`

- **Found by:** a model tester of pass 2.
- **Symptom:** The repeat had `min_copies = 1`, and the recovery kept the former leader with the first attempt.
- **Cause:** That refusal has one copy, whose storage is lost. The same holds for any decline with `min_copies = 1`.
- **Fix:** None is possible while one replica decides requests. Execution A: the leader logs the attempt, its peer flushes it, the
  link drops, and the peer acknowledges it with the first result. Execution B: the link drops before the peer has it, and the peer
  refuses the repeat. The peer is then lost. The kept disk, the store and the command are the same in both. A must keep the
  attempt, also if the leader had acknowledged it with two copies before its commit index was durable, and B must drop it. Only
  withholding `logged` from every decline on one copy avoids that, and then a declined payment has no result for the length of a
  rack cut. `min_copies = 2` selects that behaviour per request. The comment on `logged` now has the limit that
  `docs/reference/guarantees.md` states for all promises.
- **Test:** The script, which is expected to fail.
