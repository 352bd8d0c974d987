# A node without the witness kept a withdrawn grant

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** A node that was down during a withdrawal, and returned without its link to the witness, still forwarded the credit 45 s later.
- **Cause:** Only the store and the command could update its lists.
- **Fix:** It reads them from other nodes, and serves no client after a start until it has ([design](../../cluster/outdated-access-lists.md)).
- **Cost:** With TLS, clients of a starting node get `UNAVAILABLE` until its first read of the store, or for up to 1.3 s without the store. During an outage of the store, each node opens up to six connections every 2 s.
- **Test:** `node_that_returns_without_the_witness_never_applies_a_withdrawn_grant`
