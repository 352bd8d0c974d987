# A held append failed with GENERATION_MISMATCH

- **Found by:** a model tester of pass 1.
- **Symptom:** An append with `min_copies = 2` that waited during 8,192 others and a forced recovery had an unknown outcome.
- **Cause:** A fix of pass 1 detached it from its producer, and fixed its generation.
- **Fix:** It follows the generation. After a change, later calls of the group wait for its result, which keeps their order.
- **Test:** `held_append_of_a_replaced_producer_goes_first_after_a_forced_recovery`.
