# A peer that returns before its fence has landed still causes replies with one copy

- **Found by:** a model tester of pass 2.
- **Symptom:** A pause of 0.45 s with a witness 600 ms away gave about 130 replies with `copies = 1`. The architecture page promised none.
- **Cause:** Since [pass 1](two-copy-reports.md), a fence that can still land limits the reported copies. That page was not updated.
- **Fix:** The page is corrected, and the product is unchanged. Reporting two copies would be wrong, because the fence can land and elect an old disk
  alone. Holding the replies would stall a healthy pair whenever the witness is slow or down.
- **Test:** `rejoin_without_the_witness_acknowledges_with_one_copy` in the simulator.
