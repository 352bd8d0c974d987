# A refund paid the credit's own account in another group

Found by a model tester, by reading. The manual says to pay an in-doubt credit to its own account with `credits refund`. The refund went to the group that the key selects,
so an account with an explicit group got nothing, and a second one appeared elsewhere. A refund to the credit's own key now stays in the credit's group.

Cost: none.

Test: `refund_to_the_account_of_the_credit_stays_in_its_group`.
