# The example ledger paid one refund ID twice

- **Found by:** a model tester of the clients, on 0.5.0.
- **Symptom:** A refund with a used `--id` and another order was `completed`, if that order's merchant was in another group.
- **Cause:** The idempotency key went to the merchant's group, and a key belongs to one group.
- **Fix:** An idempotent append in the payer's group first binds the ID to its order.
- **Cost:** One more append and one more key for each refund of the example.
- **Tests:** `refund_id_belongs_to_one_order_whatever_the_group_of_its_merchant`, and the reproduction of this name.
