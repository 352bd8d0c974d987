# `History` omitted a rejected remainder beside a new hold

- **Found by:** A model tester of the clients.
- **Symptom:** After a partial capture on a closed account, 25 of the hold's 50 were in no field of the change.
- **Cause:** The remainder and the new hold were both assigned to `new_hold`.
- **Fix:** The remainder then is the first of `credits`, where rejected credits within the group are too.
- **Cost:** None.
- **Test:** `statement_of_a_closed_account_has_a_rejected_remainder_beside_a_new_hold`.
