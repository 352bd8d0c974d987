//! The implementations of [`crate::Store`].

mod memory;

pub use memory::MemoryStore;
