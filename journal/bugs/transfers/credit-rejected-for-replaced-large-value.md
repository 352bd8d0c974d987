# A credit was rejected for a value that was replaced

Found by a model tester of the ledger. A credit was rejected although an earlier entry had replaced the key's large value by a balance.

After a failed lookup the leader read the keys one by one, and kept a key as unreadable whatever later entries wrote. Checking the uncommitted entries too would have left those that commit between two reads. Storage now answers each key of one lookup separately, as lost or without its large value, so the uncommitted entries apply to all keys alike.

Cost: none.

Test: `credit_sees_the_uncommitted_balance_that_replaces_a_large_value`.
