//! `twinlog backup restore` on real clusters. The simulator interrupts a restore at every other point.

mod accounts;
mod expired_keys;
mod fixture;
mod periodic_bases;
mod recoveries;
mod rehearsal;
mod rejections;
mod store_faults;
mod targets;
