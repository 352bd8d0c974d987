# A survivor that a copy of its disk has replaced pairs with its peer

- **Found by:** a model tester of pass 3.
- **Symptom:** The original reached its peer before the store, served an old balance, and reused an offset of the copy.
- **Cause:** A rejoin needs no witness, and neither side asked it.
- **Fix:** The leader reads its record first, or else has the follower read the register (R7). If neither reaches the store, the pair resumes, because
  that equals a witness outage without a copy. A read by the follower on each new link cost 1,825 reads instead of 67 on a flapping link.
- **Cost:** A rejoin starts one round trip to the store later, or 4 s later in a witness outage. The first version left the follower 400 ms
  instead of 3 s, which `overtaken_survivor_pairs_on_slow_store` exceeded.
- **Test:** `isolated_survivor_pairs_only_if_the_register_shows_its_follower_no_later_term`, and the reproduction.
