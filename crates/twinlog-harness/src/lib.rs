//! Local clusters, fault injection, the load generator, the history checker and reports.
//!
//! [`bench::run_benchmark`] runs a [`workload::Workload`] on a [`local::LocalCluster`] or any other cluster.
//! It records a [`history::History`], passes it to the [`checker`] and returns a [`report::Report`].

pub mod bench;
pub mod checker;
pub mod clock;
pub mod history;
pub mod load;
pub mod local;
pub mod random_schedule;
pub mod records;
pub mod report;
pub mod wait;
pub mod workload;
