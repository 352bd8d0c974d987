# A crash in a tail recovery made entries count as replicated

Found by a random walk of the model, among 200,000 with tails. No process test has shown it.

Cause: a restart takes each committed entry of a paired epoch to be on both replicas. A tail recovery saves a limit for that, but did so at the commit. A crash could keep the applied index and lose the limit.

Fix: the limit precedes the tail's entries in the WAL, and nothing commits before it is durable. The order alone was not enough: an entry that the log already had committed at once.
Cost: one write of the hard state for each recovery that appends an entry.

Test: `crash_in_a_tail_recovery_does_not_count_its_entries_as_replicated`.
