# A restarted survivor waited for its holder

Found by a model tester that reproduced the known bugs. It is a regression from 0.4.0, which had no tails: both replicas and the witness ran, and the group served nothing.

Cause: no candidate skipped the seal of its tail, because [a clone with a restart marker](../rollback/cloned-survivor-skips-its-tail.md) had lost writes that way.

## A planned restart: fixed

The leader resigns at a graceful stop (T11), and its hard state then proves that the log has the whole epoch. That holds for every copy of the disk, so it needs no marker and survives a reboot.

| Option | Why not |
|---|---|
| Fence an epoch without a holder at the stop | The register would name no tail, so the peer could not take over, and the loss of the stopped disk would need a forced recovery. |
| Log such an epoch without its fence | After a reboot, a copy cannot tell that entry from a change of holder, after which a pair [can now commit](../../protocol/release-of-sealed-tails.md) without a fence. |
| Trust the graceful stop in the node's record | It says nothing about a process that was reverted with its memory and then stopped. The echo of the holder does. |

Cost: a stop waits for one more round trip and flush, for 500 ms at most. The hard state has a second layout, so this needs format version 6.
A leader does not resign if its holder does not answer in that time. Nor does the holder of a tail without a command answer while the witness is down.

Tests: `planned_restart_of_a_survivor_does_not_need_its_holder`, `tail_resignation.rs`, the scenarios `tail-resignation*`, and `planned_restart_needs_no_holder.py`, which fails on the code before the fix.

## A crash: no fix is possible

Compare two runs. In one, the survivor crashes at time t. In the other, its machine is imaged with its memory at t, it commits one more write with its holder,
and its process then starts on that image. A tail epoch writes the node's record only four times per period, so both disks, the markers, the record and the register are equal.
Only the holder differs. A rule that resumes the first run without it loses an acknowledged write in the second, which the protocol promises to survive.
The peer's vote does not help, because the peer lacks that write in both runs. Nor does a wait for other processes, because the original has ended in both.

0.4.0 told the runs apart by a write to the witness before each commit, which is the cost that tails remove.

`only_the_holder_tells_a_crashed_survivor_from_one_that_is_restored_with_its_marker` asserts the equality. `restarted_survivor_waits_for_holder.py` stays an expected failure.
