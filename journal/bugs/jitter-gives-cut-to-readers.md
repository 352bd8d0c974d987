# Jitter can give a cut to the rack without writers

- **Found by:** the model that wrote [the claim](../protocol/takeover-claim.md), in the simulator.
- **Symptom:** After pauses of 70 ms in the rack with the only writer, the other rack won all groups for a reader.
- **Cause:** Jitter delays the detection of a cut by up to 350 ms, and each rack counts the delay of its claim from its own detection.
- **Open.** An attempt put that delay into each frame, and let the later claims wait for it. The test still failed, and the reason was not found in the time left.
- **Test:** `rack_with_the_writers_wins_although_jitter_delays_its_detection`, which is expected to fail.
