//! The implementations of [`crate::Store`].

pub mod cas;
pub mod etcd;
mod failover;
mod memory;
pub mod s3;

use std::error::Error;

pub use memory::MemoryStore;

/// Joins the messages of `error` and its causes, without repeating those that it already includes.
fn describe_error(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(error.source(), |cause| (*cause).source());
    causes
        .map(ToString::to_string)
        .fold(error.to_string(), |text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") })
}
