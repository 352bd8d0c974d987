//! Tests of the `twinlog` binary on real processes.

mod api;
mod audit;
mod capacity;
mod cas_service;
mod cluster_commands;
mod dump;
mod event_log;
mod failed_nodes;
mod faults;
mod observability;
mod restore;
mod rollbacks;
mod slow_nodes;
mod support;
mod upgrade;
