# A probe from before a pause released a write after it

- **Found by** a model tester of pass 1.
- **Symptom.** A solo leader was paused between a write's probe and its flush, and its copy took over. Both acknowledged offset 3.
- **Cause.** A pause held back only later probe replies.
- **Fix.** A pause of a record period discards every proof of contact.
- **Test.** `probe_from_before_a_pause_releases_no_write`.
