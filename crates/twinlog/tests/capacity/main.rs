//! Disks and memtables at their limits, on real processes and size-limited file systems.

mod full_disks;
mod memtables;
mod producers;
mod small_disk;
#[path = "../support/mod.rs"]
mod support;
