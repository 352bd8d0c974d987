# A back-off kept a tail out of the other rack

- **Found by:** A model tester of the fixes to transfers. No release had holders in the other rack.
- **Symptom:** Beside a dead node, the only other node of its rack restarted four times. 8 s later a credit still relied on a tail in the survivor's rack, whose loss reversed it.
- **Cause:** Each failure doubled the holder's exclusion, up to 64 s, and credits wait for no excluded node.
- **Fix:** A new connection ends the exclusion of a node in the other rack. Only one that is slow or full on its present connection stays excluded, which is the documented exception.
- **Cost:** A node that keeps restarting costs two fences for each group and restart, if it stays healthy for a second.
- **Test:** `tail_returns_to_the_other_rack_after_each_restart_of_its_holder`.
