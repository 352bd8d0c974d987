# `recover` timed out if the kept node restarted

- **Found by:** A model-run test of work that was refused.
- **Symptom:** The other replica stayed retired, and the group unavailable, until the command ran again.
- **Cause:** A recovery in progress is not durable, and the command sent its request once.
- **Fix:** When the kept node has another boot ID, the command plans again, and repeats the request if the loss is the same. A
  restart during its checks repeats those, that of the store too. Both happen at most three times.
- **Tests:** `request_is_repeated_after_a_restart_unless_it_would_lose_more`, and the script of this name.
