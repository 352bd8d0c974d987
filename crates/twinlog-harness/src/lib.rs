//! Local clusters, fault injection, the load generator, the history checker and reports.

pub mod checker;
pub mod history;
pub mod records;
pub mod workload;
