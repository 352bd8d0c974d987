# A move missed the bound of the simulator, but was only slow

- **Found by:** The simulation seed 6032707 at `9e339d3`.
- **Symptom:** A move had not finished 30 s after the last fault.
- **Cause:** Both replicas of a group of 1.4 MB moved, one after the other, at a transfer limit of 128 KiB/s under load. With a
  longer bound in a temporary build, the second move ended 12 s after that bound. Neither receiver got more bytes than it stored.
- **Fix:** None. The product repeated no work, and the bound is unchanged.
- **Tests:** None.
