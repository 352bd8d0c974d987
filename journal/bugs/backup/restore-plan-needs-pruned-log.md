# A plan of a restore could need a pruned log

- **Found by** a model tester that read the code.
- **Symptom.** None was seen. A snapshot could lack the entries between its base and the first log file that `prune` has kept.
- **Cause.** A resumed restore hides the bases after its own without noticing that `prune` has used one. And the replacement of an incomplete base could end before that base.
- **Fix.** A hidden base that `prune` may have used makes the plan check its first log file. A replacement ends no earlier than the incomplete base.
- **Cost.** None.
- **Tests.** `restore_that_began_without_a_base_does_not_continue_after_a_prune`, `replacement_from_a_less_compacted_leader_ends_with_the_incomplete_base`.
