# A forwarded deletion reported a missing cursor

- **Found by:** A model tester of the cursor fixes.
- **Symptom:** At a failover, about 6 of 3,000 forwarded deletions returned false for a cursor that they had deleted.
- **Cause:** A forwarding node corrected the result of its repeated attempts only if it had obtained the `cursor_version` itself.
- **Fix:** The correction depends on the request's version, whoever has obtained it.
- **Cost:** None.
- **Test:** `forwarded_deletion_with_an_unanswered_attempt_reports_that_the_cursor_existed`.
