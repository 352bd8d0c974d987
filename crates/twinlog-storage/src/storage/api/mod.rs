//! The public methods of [`crate::Storage`], by subject. Each calls the parts that own the state.

mod archives;
mod logs;
mod metrics;
mod prefetch;
mod reads;
mod repair;
mod space;
mod state_syncs;
mod tails;

pub use metrics::LayoutTotals;
