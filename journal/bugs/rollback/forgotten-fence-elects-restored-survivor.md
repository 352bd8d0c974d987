# The tail of a forgotten fence elected a survivor that was restored twice

A model reviewer had noted that the model excuses this loss. A scripted run of the model showed it.

Symptom: a leader is restored to a copy from before its tail epoch while its fence is in flight. The pair commits in the next term, and the fence then lands.
Restored again, to a copy of any age, that replica was elected by the intact tail, without the pair's writes.

Cause: only the survivor's peer needed a commit of the epoch in the tail. And an unreleased tail supported a survivor whose own log showed a later pair.

Fix: neither counts any more (T5). The model no longer excludes the second restore.

Cost: a survivor that is restored before its holder has heard of the epoch's first commit does not repair itself. That window is about 150 ms. Its verified peer can take over, and otherwise `cluster recover` appends the tail.

Not covered: the model has one copy of each disk. The original disk, which has the forgotten epoch, can still be elected if it returns after the late fence while its peer is unreachable.
That holds without tails too. A fix needs a write of the register after every reboot, and was not tried. `late_fence_elects_original_disk` shows it on processes, and is expected to fail.

Test: `tail_of_a_forgotten_fence_does_not_elect_its_leader_after_a_second_restore`.

## A halt in the same state

A random walk found that such a replica halted if it followed a later leader, suspected it, and replaced that leader's entries by the tail's. Its matched index was then beyond its log.
Every truncation now lowers that index. Test: `tail_recovery_can_replace_entries_that_a_later_leader_has_sent`.
