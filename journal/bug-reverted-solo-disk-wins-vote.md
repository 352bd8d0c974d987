# A disk and marker from the current solo epoch win the fenced peer's vote (open)

- **Found by** a model tester of pass 1.
- **Symptom.** A lone survivor starts on a snapshot with its restart marker, and has no store for over 3 s. Its peer elects it, and later writes are lost.
- **Cause.** The snapshot's log reaches the fence's epoch, so without the store neither node can tell it from the intact survivor.
- **Possible fix.** A log that ends in a solo epoch could wait for the node's record without a timeout. An intact survivor and its peer would then not resume
  in a witness outage. That was not tried.
- **Test.** The script `reverted_solo_disk_wins_vote`, which is expected to fail.
