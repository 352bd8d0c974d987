//! `twinlog backup restore` on real clusters. The simulator interrupts a restore at every other point.

mod fixture;
mod recoveries;
mod rehearsal;
mod rejections;
