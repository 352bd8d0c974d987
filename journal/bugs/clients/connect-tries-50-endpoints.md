# A new client tried only its first 50 endpoints

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With the 55 nodes of the first-listed rack silent, no client could connect.
- **Cause:** It started one request per 100 ms within a timeout of 5 s.
- **Fix:** The number of parallel requests doubles after each silent delay, and the delay shrinks so that all start within half of
  the timeout. The order stays, so a nearby first endpoint is still preferred.
- **Tests:** `connect_reaches_an_endpoint_behind_many_silent_ones`, and the script `connect_tries_50_endpoints`.
