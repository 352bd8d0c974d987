# A removed node streamed records to a withdrawn name

- **Found by:** A model tester of access lists and limits.
- **Symptom:** After `withdraw-all` had succeeded, `Consume` at a removed node with outdated metadata delivered new records.
- **Cause:** Its consumer had the user agent of a client, so the leaders did not check its membership. A repeated withdrawal was also no edit, so it did not confirm that the members knew of the removal.
- **Fix:** The consumer names its node, the leaders refuse it, and the stream ends with `FORWARDING_REFUSED`. Every access command is an edit. The user agent of forwarding was not reused, because it changes how a leader holds and routes calls.
- **Cost:** A removed node of release 0.5 is not recognized: stop it, or revoke its certificate.
- **Test:** `node_that_has_missed_its_removal_serves_no_consumer`
