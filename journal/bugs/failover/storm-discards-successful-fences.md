# Nodes discarded successful fences whose replies were late

- **Found by** a model-run test of 0.3.0.
- **Symptom.** After a rack cut with 4,000 groups, on a witness with a queue and a delay of 1 s, at most 2,101 groups committed after 60 s.
- **Cause.** A batch's reading of the node record was trusted only if it had the stamp from the time of the call, or the newest one.
  With one record before the batch's execution and one before its reply, all replies were dropped, and the repeats kept the queue long.
- **Fix.** The process keeps its last 1,024 confirmed stamps, and trusts an overtaken reading with one of them. Comparing only the
  boot ID and the counter would be unsafe: a late write on a restored store matches both.
- **Test.** The model of the record now requires a fault for each discarded reply. Its scenario `late-writes` fails on the old rule.
