# The refund of a reused ID paid nothing

Found by a model tester of the ledger. After a forced recovery, a rejected credit got the ID of one that was refunded already. That ID is the refund's idempotency key, so `credits refund` printed the old result.

The ID had the generation only while the earlier hold was open. It now has every generation above 1, which also protects programs that build the key themselves. For a hold of 0.5.0 with a reused ID, the command fails and names `hold capture`.

Cost: such IDs are longer.

Test: `rejected_credit_of_a_later_generation_gets_an_id_that_no_earlier_one_had`.
