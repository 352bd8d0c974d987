# Parity instead of the WAL's second copy

## Problem

The second copy of each WAL page was a quarter of a busy node's bytes, and it doubled the files that the node must format. [The disk limited the saturated rate](bytes-of-a-transfer.md).
An earlier estimate had bounded the gain by the rate of payments on tmpfs, and decided against it. That run was too short to reach the disk's sustained rate.

## Options

| Option | Assessment |
|---|---|
| Stripes at fixed positions | Each flush would rewrite the parity of the last stripe. A torn write then leaves acknowledged pages without protection, which two copies never did. |
| Stripes and copies mixed in one file | It saves the rule that selects an encoding. But each position would need the whole file before it, also for a file with only copies. |
| Stripes for all flushes | Never more bytes than two copies. But at 250 writes/s each flush of 700 bytes would take 8 KiB of the file, and so six times the formatting and the checkpoints. |
| Padding and parity as parts of the stream | The search for the records behind a corrupt header needs the exact end of each frame. |
| Reed-Solomon, or two parity pages for 16 | It survives any 8 KiB. But the typical flush has three to six pages, for which it costs a fifth more. Two copies do not survive an aligned 8 KiB either. |
| **Each file has one encoding. Each flush starts a stripe, and the decoder removes padding and parity.** | The reader of frames is unchanged. |

- **A file is striped if flushes average 6 KiB when it starts.** From there stripes take no more space than copies. Each sample counts as at most 24 KiB, so one large value selects nothing.
- **Each trailer has the geometry**: the distance to the parity, or the number of data pages, and the used bytes. So a lost parity page is known as such, and the parity rebuilds the used bytes too.
- **The parity is inverted.** That of a single page would otherwise have a valid frame header.
- **The first current sector decides the encoding.** A recycled file has sectors of both.
- **A corrupt sector where the next frame would start is harmless if the next page is unused,** because every flush writes at least two pages.
- **Files are half as large**, 16 MiB, because recovery holds a striped file whole.
- **An orphaned striped file is kept if any entry is lost.** Without the directory's secret, the search can verify no sector, and so cannot use the parity.

## What it survives

| Corruption | Two copies | Stripes |
|---|---|---|
| Any one page or sector: flipped, zeroed, unreadable, or a lost write | Yes | Yes |
| One sector in each column of every stripe | Yes | Yes |
| Two adjacent pages | Half of them | Only across the end of a stripe |
| Two pages at a distance | Unless they are a pair | Unless they are in one stripe |
| Half of all sectors, one of each pair | Yes | No, and no code with under 100% of redundancy does. |

**So a striped file is weaker against several bad pages within 36 KiB.** Such a loss is reported as before, and the peer refills the replica. The test of the last row still passes because its flushes are small.
The user's nodes, with 250 to 500 writes/s, keep two copies except in a catch-up. All other tests of `wal_copies.rs` and `wal_end.rs` have a counterpart in `wal_stripes.rs`.

**So parity is off by default.** It was meant to survive every corruption that two copies survive in the tests, and a striped file does not survive the last row. `storage.wal_parity` turns it on for a dense node whose disk limits it.
The measurements of busy nodes from c6c080f2 until this change had it on.

## Gain

By itself, at `transfers-full-rate --rate 400000 --duration-s 8` on a quiet machine, with a switch in one binary:

| | Calls/s | Bytes per call | WAL flushes (MB/s) | Formatting in the whole run (MB) |
|---|---|---|---|---|
| Two copies | 341,000 | 3,440 | 640 | 3,300 |
| Stripes | 365,000, and 370,000 without pinning | 2,520, 2,540 | 385 | 2,230 |

The encoding takes 0.06% of the machine's samples.

With the default of two copies and files of the old size, three alternating runs of 1f1f47cf did 296,000, 289,000 and 319,000 calls/s, against 282,000, 323,000 and 271,000 with 0.6.0, at 3,490 to 3,850 bytes against 4,070 to 4,340.
So most of the gain of 1.45 to 1.56 at 25764185 needs the parity or its smaller files, far more than the pair above suggests. The two were not separated.

## What failed

One of 1,800 seeds of `twinlog-sim --striped-wal` filled a disk with its WAL, and never paired. Slow jobs had left it without a prepared file, so each small flush extended a striped file by 8 KiB, of which the free space counted a few hundred bytes.
A full disk also deleted the prepared file before the WAL had left the striped one. The padding now counts, a file is striped only while twice `min_free_disk_mb` is free, and a full node switches files before it deletes one.

## Where features meet

| Feature | Effect | Test |
|---|---|---|
| Failover | None. A torn flush is dropped or completed from its parity, and neither was acknowledged. | `no_crash_or_power_loss_looks_like_corruption_…` |
| One copy with a tail | The survivor and the holder survive one bad page of each stripe. | `corrupt_or_unreadable_page_costs_no_entry` |
| Move or rebuild | A catch-up by entries makes the next file striped, and the one after it has copies again. | `only_large_flushes_…` |
| Forced recovery and repair | The stream has the same frames, so entries behind a loss are found as before. | `corruption_beyond_the_parity_…`, `random_faults_lose_nothing_with_striped_wal_files` |
| Backup and restore | A backup reads no WAL file. | |
| Retention | None | |
| Full disk | A node that is short of space leaves a striped file, and stripes no other. Until it has a prepared file, each flush takes at least 8 KiB. | `padding_of_small_flushes_…`, `wal_leaves_a_striped_file_…` |
| Access lists | None | |
| Wrong clock | It uses no time. | |
| Rolling upgrade | No file is striped below format version 7. | `only_large_flushes_…` |
