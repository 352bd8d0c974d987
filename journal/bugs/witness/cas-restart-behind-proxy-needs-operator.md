# Behind a TCP proxy, a restart of a CAS process needed an operator

- **Found by:** A model tester of pass 3. [The fix for restored images](cas-service-accepts-memory-image.md) has caused it.
- **Symptom:** While one process was down, a second needed `--trust-directory` after a restart of over 3 s behind a proxy, or after a start with a slow disk.
- **Cause:** Only a refused connection counted as an observation.
- **Fix:** A connection that is closed within 0.5 s counts as refused. From then until the process takes part again, one that stays open counts too.
- **Test:** The script of this name. The slow start has none.
- **Cost:** Behind a proxy, a cut goes unnoticed if the proxy closes connections from its first 3 s on, or if it begins during a restart.
