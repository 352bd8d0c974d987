//! Disks and memtables at their limits, on real processes and size-limited file systems.

mod full_disks;
mod key_runs;
mod load_processes;
mod many_producers;
mod memtables;
mod producers;
mod small_disk;
