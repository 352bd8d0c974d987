# A link from an earlier move kept an isolated node ready

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `/readyz` stayed 200 in a rack that reached neither the other rack nor the witness.
- **Cause:** Any healthy link counted, and a move leaves one within the rack.
- **Fix:** Only links to the other rack count. The unused link itself stays open.
- **Tests:** The script of this name.
