# The scrub never left a group that grew faster than it read

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A corrupt block of another group was not found.
- **Cause:** Each step continued at a position in the group's current layout. A merge or trim also made it skip extents.
- **Fix:** The scrub verifies the extents that a group had when its turn began.
- **Tests:** `scrub_leaves_a_group_that_grows_faster_than_it_reads`, and the reproduction `scrub_stays_in_growing_group`.
