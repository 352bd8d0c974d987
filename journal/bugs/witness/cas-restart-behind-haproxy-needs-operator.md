# Behind a proxy that retries, a restart of a CAS process needs an operator

- **Found by:** A model tester of pass 3, with HAProxy's defaults. [The fix for restored images](cas-service-accepts-memory-image.md) has caused it.
- **Symptom:** While one process is down, a second needs `--trust-directory` after a restart of over 3 s. Release 0.3.0 resumed.
- **Cause:** The proxy keeps each connection open and silent while it retries.
- **Fix:** The close of the established connection marks the start of a restart. A proxy passes that on at once, and a cut closes nothing.
- **Rejected:** Waiting for the proxy to give up. A cut behind the proxy looks the same, and accepting it would admit a restored image.
- **Cost:** The limit of [a proxy without retries](cas-restart-behind-proxy-needs-operator.md) now applies to every proxy: a cut behind it goes unnoticed if it
  begins between a close and the next report of the admitted process.
- **Test:** The script of this name. Its proxy imitates HAProxy.
