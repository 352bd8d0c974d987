# A rebuild of a register retried without a back-off

- **Found by** a model, in work on 0.3.0 that was not released.
- **Symptom.** If the store was lost again during `rebuild-store`, each leader logged one entry per round trip.
- **Cause.** The reply `Missing` to the write counted as a current reading, which starts the next attempt.
- **Fix.** The next attempt waits for a read, which follows the back-off.
- **Test.** `rebuild_of_a_register_backs_off_if_the_new_store_is_lost_too` in the simulator.
