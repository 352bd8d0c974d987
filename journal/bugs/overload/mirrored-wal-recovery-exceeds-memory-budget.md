# A restarted node exceeded a small memory budget once the WAL had each page twice

- **Found by:** the existing script `memory_exceeds_budget`, in a run of all scripts before the release.
- **Symptom:** With a budget of 128 MiB, the restarted node peaked at up to 213 MiB. The other node, and both before the restart, stayed below 125 MiB.
- **Cause:** Recovery read each WAL file into one allocation and merged the copies in place. The recovered entries share that allocation, so both copies stayed resident.
  The prepared file, 32 MiB of zeros, was read the same way. The current file also grows while the next is prepared, which now writes twice the bytes:
  the largest file had 82 to 94 MiB instead of 21 to 28. The flush's buffer was suspected too, but it adds only about 10 MiB before the restart, and is unchanged.
- **Fix:** `FileDecoder` takes a file in chunks of `step_bytes`, and keeps one copy, or nothing of an erased file. A new file has at most an eighth of storage's budget
  for each copy, so it is prepared sooner. The stored format is the same.
- **Cost:** A node whose storage gets less than 128 MiB switches WAL files more often.
- **Tests:** `recovery_memory.rs`, `decoded_file_does_not_depend_on_the_chunk_size`, and the script.

Peak resident MiB in the script, whose limit is 160, at a load average near 100:

| Build | Runs |
|---|---|
| Release, with one copy of each page | 109, 112, 114, 120 |
| Release, with two copies | 118, 125, 183, 213 |
| Development, with two copies | 130, 161, 179, 180, 182, 193 |
| And decoding in chunks | 117, 121, 127, 129, 136, 155 |
| And smaller files (chosen) | 116 to 129 in nine runs, and 143 in one |

The current file can still grow to any size in a burst, and recovery holds one whole copy of it.
