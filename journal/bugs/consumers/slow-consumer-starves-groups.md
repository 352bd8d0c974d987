# A slow consumer got nothing from the groups without a backlog

- **Found by:** A model tester of clients and consumers.
- **Symptom:** With 6 s per page of one group, a record of another group had not arrived after 49 s.
- **Cause:** Each step of the consumer advances a group by one call. So a session expired between its opening and its first poll, again and again.
- **Fix:** After a failed session, a group whose status shows further records is read with `Read`, which needs no session.
- **Cost:** Such a record takes about four of the consumer's steps.
- **Test:** `group_whose_session_expires_before_its_first_poll_is_read`.
