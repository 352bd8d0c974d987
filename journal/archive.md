# The archive and its restore

There was no backup. The targets: 150,000 payments/s at most a minute behind, a commit p99 at most a fifth higher, and a restore at 200 MB/s.

## The files

| Option | Verdict |
|---|---|
| A file per group | At 4,000 groups and 20 s, 17 million objects a day. Rejected by arithmetic. |
| A file per 250 groups, then a manifest that commits it | A kill or a second archiver leaves uncommitted files, which a query over `*.parquet` counts twice. |
| The same, with the manifest in the file's footer, created only if its number is unused | Chosen. One request commits, so there is nothing to clean up. 70,000 files a day. |

- `manifest.json` is only a lower bound, from which a reader probes forward. Without it, the loss of the newest file could not be seen.
- A path has no date, because two archivers must agree on the next name. A query for one year reads the footers of all years of its partition.
- The position is a log index, because a logged refusal has no offset. Nodes return commands as stored, and build no records.
- After a forced recovery, the generation and term at that index say whether the log still continues the archive. Always copying the group
  again would have been simpler, but duplicates its rows.
- Reading the trimmed part of the log alone is wrong: a compaction can drop a tombstone after the deleted record was read. So a scan decides what
  is live. That copy is a state only together with the records up to the scan's end, which is why `--until` has a lower limit.

## The restore

The client sends encoded commands, and the group counts them in its replicated state, so a repeat or a resumed run adds nothing twice. Appends
without records fill trimmed offsets, so storage needed no change. The new generation comes from an ordinary forced recovery of the empty
groups. An offset added to the generation in replies would have given a group two numbers, and an empty restart would have lost it.
With batched requests and no quarantine of the empty replicas, that step and the check end after 0.7 s for 4,000 groups.

## Measurements

`scripts/measure-archive` with `authorizations.toml`, reduced to a million accounts and preloaded payments, for 42 s. One quiet machine with
32 cores, whose one disk held all nodes and the archive. Three alternating runs:

| Measure | Runs |
|---|---|
| Payment p99 without an archiver, ms | 5.1, 5.0, 7.2 |
| With one that flushed each file in one burst | 11.4, 11.7, 15.3 |
| Highest lag, s | 21.0, 21.0, 20.9 |
| The archiver's CPU and memory | About 4 µs per payment, 440 to 500 MB |
| `verify` of 2.2 GiB, s | 2.9, 2.7, 2.9 |
| Restore of 2.8 GB of commands into 6, 8 and 12 nodes, MB/s | 161, 223, 258 |

Gets at the leader did not slow down, which pointed to flushes. On a busy machine, a probe's longest flush was 24 to 28 ms beside bursts of
45 MB, 8 to 17 ms beside the same bytes in steps of 256 KiB, and 11 to 23 ms alone. So a directory is now written in steps. The p99 has not been
measured since, nor with the archive on another device.

The restore takes under two cores. With 8 or 12 nodes the disk wrote 1.4 to 1.6 GB/s, which is its limit: each byte goes to two WALs and two
segments. With 6 nodes neither the disk nor the CPUs were full, and the cause is not measured. On a busy machine, 64 to 256 requests in
flight of 128 to 512 KiB all took 6.5 to 8.0 s for 1.1 GiB, so the smallest setting stayed.
