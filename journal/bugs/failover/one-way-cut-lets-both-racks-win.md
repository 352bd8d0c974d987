# In a one-way cut, both racks won the claim

- **Found by:** a model tester of the claim.
- **Symptom:** With slow disks, leaders stayed in both racks.
- **Cause:** Any later frame of the claim's writer ended the claim, and its frames kept arriving.
- **Fix:** Only a frame does so that shows that the writer has heard this node after its claim.
- **Tests:** `one_rack_takes_over_in_a_one_way_cut`, and the reproduction.
