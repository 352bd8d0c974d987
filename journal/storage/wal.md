# The shared WAL

## Problem

A commit waits for one flush on each replica, so the flush decides p99. A node has 13 to 10,000 replicas and 500 to
190,000 writes/s. Recovery must tell a torn tail (drop it) from corruption (ask the peer), and a wrong guess in either
direction is fatal: one loses acknowledged data, the other stops a healthy survivor.

## System calls

`wal_flush.c` (commit `1da128b`, directory `journal/experiments`) runs open-loop group commit of 350-byte records on 8
preallocated files of one virtual disk, on an idle 32-core machine. Each cell is the range of three runs of one second.

| Each by itself | 500/s per file: p50, p99 (ms) | 37,500/s per file: p50, p99 (ms) | Flushes/s | CPU per flush (µs) |
|---|---|---|---|---|
| Direct write, `fdatasync` (chosen) | 0.40-0.46, 0.74-0.77 | 0.54-0.60, 0.94-1.25 | 20,900 | 43-54 |
| Buffered write, `fdatasync` | 0.45-0.50, 0.79-0.81 | 0.62-0.66, 1.15-1.32 | 18,700 | 60-67 |
| Direct write with `O_DSYNC` | 0.43-0.46, 0.71-0.83 | 0.52-0.58, 0.95-1.26 | 21,600 | 43-49 |
| io_uring, write linked to `fdatasync` | 0.48-0.54, 0.80-0.82 | 0.58-0.66, 1.05-1.28 | 19,500 | 86-95 |
| Two flushes in flight | 0.45-0.51, 0.85-0.90 | 0.61-0.68, 1.12-1.34 | 32,000 | 43-52 |

- Direct I/O gains 0.07 ms and a quarter of the CPU. It also leaves no dirty page that a failed flush could mark clean.
- `O_DSYNC` is within the noise. The device has no FUA, so the kernel sends the same two requests. It would also merge
  the write's error with the flush's, and only the first may be retried (a full disk).
- io_uring is slower, because `fdatasync` runs on a kernel worker: one more wake-up.
- Overlapping was the expected winner, and lost: eight writers already saturate the device's 20,000 flushes/s, so more
  flushes only make each one longer. It was not measured with a disk for each node. It would also break the rule below.

Without zero-filled files (each flush extends the file), the real storage had p50 1.07-1.11 ms instead of 0.71-0.79 ms.
So files are filled once and then recycled. They grow with the WAL from 256 KiB, so that 600 nodes fit on one disk.

## Writing a record once

The upper bound of the gain was measured by discarding the blocks of segments instead of writing them
(`storage_bench flush --rate 187500`, 8 nodes, which is 750,000 writes/s on two copies, three runs of 5 s).

| | p50 (ms) | p99 (ms) |
|---|---|---|
| WAL and segments | 1.25-1.46 | 4.7-9.4 |
| WAL only | 0.98-1.02 | 4.0-4.3 |

A real design would gain less. WAL files that become segments cannot be recycled, so each byte is either zero-filled
first, which is a second write again, or extends the file, which cost 0.35 ms above. A group's records would also be
spread over all files, so that a scan, a catch-up and a trim would read everything. Not built.

## Torn or corrupt

- Only one frame is ever in flight. So a defective frame that has a successor was complete once, and is corrupt.
- Frames are packed, and each flush writes the last partial page again. Padding each frame to 4 KiB was rejected on
  paper: at 500 flushes/s it consumes 2 MB/s of WAL per node, or 1.2 GB/s for 600 nodes on one machine.
- A record's header has its own checksum. With one checksum, the group ID of a damaged record could not be trusted, and
  one flipped bit would make all replicas of a solo survivor old. The price is 4 bytes per record.
- The frame magic is a secret of the directory, because recovery searches for the next frame, and a record value could
  otherwise imitate one.
- The restart marker's verdict is logged for each replica in the first frame, before the marker is updated. Otherwise a
  reboot followed by a process crash would turn an unverified disk into a verified one.
