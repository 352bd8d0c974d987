# A node that was reverted with a copy of its restart marker counted as current

- **Found by:** a model tester of pass 3 (`reverted_follower_wins_alone`), a model-run test of 0.3.0 (`reverted_pair_resumes_without_store`), and a model tester of 0.5.0 (`reverted_holder_elects_peer`).
- **Symptom:** A follower won at the witness without writes that had two copies. A pair served an old balance. `recover` took a holder's old tail for complete.
- **Cause:** The marker matched the disk, and the node had written no record after the copy.
- **Fix:** A second file names the kernel's boot ID, the marker's inode and a bound on its change time. A marker that does not fit counts as a reboot, and still shows a disk that is behind it.
  The inode alone would miss `cp` onto the existing file, and the change time alone a copy within its margin of 60 ms. The boot ID covers a marker on a disk that is restored block by block.
  The marker's own layout is unchanged, because 0.5.0 refuses a file of another size.
- **Cost:** Two writes and one `fstat` on tmpfs, at most every 20 ms. The first start after 0.5.0 counts as a reboot, as does one after `chown` or `chmod` on the marker.
- **Tests:** `copied_restart_marker_does_not_verify_its_disk`, and the three reproductions. Five other scripts and `survivor_that_is_reverted_with_its_marker_is_old` had used a copied marker
  in place of a memory image. They now also write a matching origin file, so that they still test the node's record.

## What remains: an image with memory

It restores the inode and the change time too. `memory_image_of_follower_wins_alone` is expected to fail. The proof assumes that a pair commits without the witness, as the requirements demand.

| | Execution A | Execution B |
|---|---|---|
| 1 | The follower's machine is suspended. | Its image is taken. |
| 2 | | The pair commits more, and the follower writes no record. |
| 3 | The leader crashes, and the machine continues. | The leader crashes, and the machine continues from the image. |

The follower's memory, disk and record are equal. In A it must take over, since the suspension can be too short to notice and the crash is one ordinary fault.
The leader could write its peer's stamp into its own record. That would shorten the window of a follower without the witness to one period, and was not built. With two nodes, only a write to the store
before each paired commit would close it, and a pair must commit without the witness. With more, [a third node in each commit](unrecorded-windows.md) could, so there the bug is unfixed, and not impossible to fix.

The second premise is that a follower takes over after one crash of its leader. A rule that is safe in B must refuse that in A, and A with a suspension of no length is just that crash.
Two rules would narrow the window, and were not built:

| Rule | Why it is no fix |
|---|---|
| A follower that has restarted wins only after it has heard from its leader | It passes the reproduction, which can only imitate an image by a restart. An image with memory does not restart. |
| A follower refuses if its monotonic clock has fallen behind the store's clock, or if the hypervisor's generation ID has changed | Both rely on the hypervisor, which can advance the clock and need not have such an ID. No promise may depend on a clock. |
