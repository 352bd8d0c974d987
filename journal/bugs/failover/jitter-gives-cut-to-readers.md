# Jitter gave a cut to the rack without writers

- **Found by:** The model that wrote [the claim](../../protocol/takeover-claim.md), in the simulator.
- **Symptom:** After pauses of 70 ms in the rack with the only writer, the other rack won all groups for a reader.
- **Cause:** Jitter delays the detection of a cut by up to 350 ms, and each rack counted the delay of its claim from its own detection.
- **Fix:** Each frame says how late its sender can claim, and a rack without writers waits that much longer. A first attempt counted only the jitter, and failed. A late detection also makes a link that has just recovered count as flapping, which adds 325 ms.
- **Cost:** Beside a jittery rack, one without writers fails over up to 675 ms later.
- **Test:** `rack_with_the_writers_wins_although_jitter_delays_its_detection`.
