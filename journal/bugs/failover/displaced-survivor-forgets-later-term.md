# A displaced survivor led without the writes of the peer that it had elected

- **Found by:** a model, by reading. The model check then showed it. It has not been shown on real processes.
- **Symptom:** A survivor voted for its peer, and an old copy of its disk then took its place and followed that peer. The original returned before the witness had recorded the pair, and won without the pair's writes.
  A late fence of the original has the same effect.
- **Cause:** A displaced disk whose log ends in a solo epoch was only unverified, because an old copy continues no such epoch. But the vote lets the peer start another term without the witness.
- **Fix:** Such a replica is old if it has entered a later term than that of its log. An exception for its own campaign would miss one that follows the vote.
- **Cost:** If nobody has won that term, the group needs a complete tail or `cluster recover`. That takes a start on a wrong disk during an election.
- **Test:** `displaced_survivor_resumes_only_if_it_has_not_voted_for_its_peer`.
