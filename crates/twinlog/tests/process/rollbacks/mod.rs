//! Copied nodes, old disks, stores that went back in time, and an operator's mistakes at a start (R10, R17).

mod addresses;
mod clones;
mod disks;
mod fixture;
mod mounts;
mod recoveries;
mod starts;
pub mod stores;
mod tails;
