//! The implementations of [`crate::Store`].

pub mod cas;
mod memory;

pub use memory::MemoryStore;
