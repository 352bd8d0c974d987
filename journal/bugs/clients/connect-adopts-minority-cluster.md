# A new client adopted the cluster of two of its six endpoints

- **Found by:** A model tester of pass 1, in a fix of that pass.
- **Symptom:** The endpoints were host names that no metadata listed. The first two belonged to another cluster, which got the
  deposit.
- **Cause:** One agreeing endpoint confirmed the first answer.
- **Fix:** The client asks up to eight random other endpoints, until a majority of all agrees, one differs, or 1 s has passed.
- **Tests:** The script `connect_adopts_minority_cluster`.
- **Cost:** With such endpoints, `connect` makes up to nine requests.
