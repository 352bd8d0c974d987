//! The tails that a node holds for the leaders of other nodes.
//!
//! Each change is a WAL record, so a tail shares the flush of the node's replicas. A checkpoint moves the entries of all
//! tails into one *tail file*. The manifest has the positions of each tail, the head of its chain, and the tail files.

pub(crate) mod checkpoint;
mod contents;
mod table;

pub(crate) use self::contents::TailContents;
pub(crate) use self::table::{EntryLocation, TailTable};
