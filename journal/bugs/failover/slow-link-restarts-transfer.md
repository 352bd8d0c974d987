# At 1 Mbit/s, transfers kept failing as silent

- **Found by:** A model tester of pass 1.
- **Symptom:** Four groups with 16 MB were not paired after 300 s, also with 0.3.0.
- **Cause:** A receiver repeated a request after 2 s, while one chunk took 8 s. Each repeat queued another copy of the chunk,
  until answers and probes waited for over 60 s.
- **Fix:** A download's timers stand still while a chunk or a part of a message arrives from its peer, unless 16 later requests
  have been sent. The search for lost entries waits up to 60 s in that way. A sender takes a request as a sign of life.
- **Tests:** `slow_link_carries_each_chunk_once`, and the reproduction `slow_link_restarts_transfer`.
- **Cost:** None. A chunk of 1 MiB must still cross the link within 60 s, which takes 140 kbit/s.
- **Second cause:** With only that fix the reproduction still failed: the full link caused suspicions, and after each the sender
  repeated its offer. Every offer started a new download, which discarded the chunks in transit, so 24 MB were queued within 10 s.
  An offer that extends the running snapshot now continues its download. The reproduction then takes 155 s in all, of which the
  link needs 135 s.
