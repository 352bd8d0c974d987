# A CAS leader that received no forwarded request kept leading

- **Found by:** A model tester of pass 3.
- **Symptom:** The leader's machine dropped incoming full-size packets, or new connections. It stayed ready, both healthy processes did not, and most groups never failed over.
- **Cause:** Reports are small and use an established connection, and a request that never arrives leaves no uncommitted entry. So the watchdog saw no stall.
- **Fix:** For 10 s, a report names the term in which its process could not forward. If both followers name the leader's term, that counts as
  [a stalled commit](../../witness/partial-failures-of-the-cas-service.md).
- **Tests:** The scripts `cas_leader_drops_large_requests` and `cas_leader_blocks_new_connections`.
- **Cost:** One more field in the extension of a report, which earlier releases ignore.
