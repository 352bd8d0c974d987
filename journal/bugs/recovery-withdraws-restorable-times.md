# A forced recovery withdraws times that the backup has offered

Open. Found by seed 85 of `twinlog-sim --backup`, only with the [attempted fix of the delay of compaction](dead-peer-stops-compaction-of-whole-log.md), so no test shows it.
The latest restorable time fell from 1800000009722 to 1800000009413 after a recovery to generation 1800000009414.

Cause, by reading: a generation is the clock time of the recovery, and the group's logical time can be ahead of that. `find_cut_off_times` excludes every time from the generation on,
also those whose files were complete before the recovery.

No fix was tried. One option is to store with each `Recovery` the latest time that was restorable before it.
