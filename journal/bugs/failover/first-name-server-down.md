# While the first DNS server was down, no connection could be opened

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Each lookup took 5 s. No restarted node was paired after 60 s, and `append` and `cluster status` failed.
- **Cause:** Each attempt resolved the name within its own timeout of at most 2 s, and a late result was discarded.
- **Fix:** A lookup runs on its own thread, shared by all callers, and its result is kept. A caller waits 100 ms for a new result,
  and then uses the previous one. Clients and commands resolve a name before their timeout starts. S3 uses the same resolver. A
  new process still needs a `--timeout` above the time of one lookup.
- **Tests:** `lookup_outlives_its_caller_and_its_result_is_used_until_the_next_one_ends`, and the script `first_name_server_down`.
- **Cost:** With slow DNS, one attempt can go to a name's previous address. Without any DNS, a command waits up to 12 s.
