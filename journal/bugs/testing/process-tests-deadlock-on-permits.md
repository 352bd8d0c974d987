# The process tests deadlock on their permits

**Found by** a run of `.ci/run` on a busy machine, in which 32 tests made no progress for ten minutes.

**Cause.** Each cluster took one of eight permits, and a test of a restore starts two clusters. Eight such tests each held one permit, and waited for a second.
The tests run in the order of their names, so each further test of restores made that more likely.

**Fix.** The clusters of one test share a permit. Up to eight tests, and so somewhat more clusters, now run at once.

**Test.** `further_clusters_of_a_test_wait_for_no_permit`.
