# A node never left an etcd endpoint that refused its calls

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With a mock of an etcd 3.6 learner at one endpoint, a solo leader acknowledged nothing.
- **Cause:** A refusal counted as an answer, so the connection was never checked. One endpoint's refusal also ended the wait for a
  connection.
- **Fix:** Only a success counts, and a refusal ends that wait only if every endpoint gives one. This applies to the CAS service
  too.
- **Tests:** `endpoint_that_starts_to_refuse_is_replaced`, `refusal_is_final_only_if_every_endpoint_refuses`, and the reproduction
  `etcd_learner_endpoint`. No real etcd 3.6 was run.
- **Cost:** While an endpoint is down, a command with wrong credentials fails after 15 s instead of at once.
