//! An independent check of twinlog's promises.
//!
//! The crate uses only the public gRPC API and the command line. It records what its clients send and receive while
//! nodes fail, and checks that [history](history::History) against each promise in `docs/internals/audit.md`.

pub mod check;
mod client;
mod conversion;
mod final_reads;
pub mod history;
mod ledger;
pub mod ledger_history;
mod load;
mod local_cluster;
pub mod run;
pub mod schedule;
pub mod summary;

#[allow(dead_code, clippy::all, reason = "generated code")]
mod api {
    tonic::include_proto!("twinlog.v1");
}
