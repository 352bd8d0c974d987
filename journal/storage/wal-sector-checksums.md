# Telling a damaged end of the WAL from a torn one

After a reboot there is no restart marker. Recovery then took every defect at the end of the WAL for a torn write, and dropped
acknowledged writes in silence: after a flipped bit, a cut at a page boundary, or the deletion of the last two files.

| Option | Why not |
|---|---|
| A second flush before each acknowledgement | Doubles the latency of a commit, and a cut removes the second frame too. |
| A checksum for each sector in the frame's header | A mismatch still does not tell old contents from corrupt ones. |
| Count only sectors of zeros as torn | Recycled files would have to be erased, which doubles the writes. Values and damage can be zeros too. |
| The file's size in its first frame | A file grows when no next one is prepared. |

Format version 4 instead keeps three invariants, so that no power loss can produce what damage produces:

1. Each sector ends with a checksum, and is valid before a frame is written to it. The checksum does not cover the file number,
   so a recycled file stays valid without a write.
2. The 56 bytes after the last frame are in such sectors too. A file grows in a flush of its own, before the frame.
3. An end frame in one file is durable before the first frame of the next.

Recovery checks the sectors where the next frame would start, and those of a defective last frame. If one is invalid or missing,
every replica becomes old, since the sector may have held frames of any group.
`no_crash_or_power_loss_looks_like_damage_during_or_after_the_change_to_format_version_4` checks the opposite direction with 11,400 starts.

**What no format can detect.** In execution A, power fails before a sector of the last frame is written, and nothing is
acknowledged. In execution B, the flush ends, and the disk later returns that sector's earlier contents. The disks are equal,
and A must resume. B is a disk that has lost a flushed write, which only the node's record in the witness store can show.

**Cost.** 1.6% more bytes in the WAL, and one more flush for each WAL file. While a file grows, each new page is written twice, in
two flushes. After a restart, each recycled file that recovery did not read is written once. A flipped bit in the last sector makes
a rebooted disk old even if it has destroyed no write.
