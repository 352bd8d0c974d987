# A late deletion removed a new holding cursor

- **Found by:** A model tester of clients and consumers.
- **Symptom:** Behind a link that delays by 2 s, an acknowledged holding cursor disappeared, and a trim dropped its records.
- **Cause:** A deletion was unconditional, and the client repeated it while its first attempt was in transit.
- **Fix:** A change needs a `cursor_version` that no later call has superseded. See [the design](../../clients/late-cursor-calls.md).
- **Cost:** One more round trip for each change, and format version 6.
- **Test:** `late_attempt_undoes_no_later_call`.
