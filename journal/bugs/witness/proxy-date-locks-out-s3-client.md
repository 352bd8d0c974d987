# A proxy with a wrong clock locked a node out of S3

- **Found by:** A model's reading of 0.3.0.
- **Symptom:** After any one refusal with the proxy's `Date`, every request failed with `RequestTimeTooSkewed`.
- **Cause:** The client signed with that time for ever, because each further refusal had the same `Date`.
- **Fix:** That error returns the client to its own clock. If both clocks are wrong, requests still fail.
- **Test:** `s3::wrong_date_of_a_proxy_is_forgotten_once_the_store_refuses_it`.
