# With a contact grace, a resumed leader acknowledged before it had read its record

- **Found by** a model tester of pass 1.
- **Symptom.** With `contact_grace = "5s"`, a solo leader was paused, and its copy took over. Both acknowledged offset 2.
- **Cause.** Only new probe replies waited for the record after a pause. The grace period of an earlier reply went on.
- **Fix.** A pause of a record period ends the grace period.
- **Test.** `pause_of_a_record_period_ends_the_contact_grace`.
