# The expiry of replaced node certificates failed forwarded calls

- **Found by:** A model tester of pass 1, in a fix of that pass.
- **Symptom:** After a timely renewal, 8 payments failed and 5 of 16 subscriptions ended when the old certificates expired.
- **Cause:** The forwarding links ignored the notice, and were closed together. A call fails at once if the links to both replicas
  have failed.
- **Fix:** After a `GOAWAY` or an invalid remote certificate, a link sends nothing more, receives its replies and reconnects. A
  responsive stream that is closed after at least 1 s is replaced before its link counts as failed.
- **Tests:** The script `renewal_fails_forwarded_calls`.
- **Cost:** During the replacement, a forwarded call can wait for about 1 s.
