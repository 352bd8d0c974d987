# A restarted leader forgot that its peer had lost entries

- **Found by** a model-run test of 0.3.0.
- **Symptom.** After the follower's disk was emptied, `two_copy_offset` fell to 0. A restart of the leader raised it again while the follower was down.
- **Cause.** The lowered index was only in memory, and the restart took the one that the fence had logged.
- **Fix.** The hard state has the lowered index and its epoch, in a suffix that releases 0.2.0 and 0.3.0 ignore. A new solo subterm would need another
  fence, which suspends reads in a witness outage.
- **Test.** `restarted_leader_remembers_that_its_peer_has_lost_entries`.
- **Limit.** A peer's report of a damaged segment is still only in the leader's memory.
