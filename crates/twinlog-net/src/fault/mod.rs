//! Fault injection for tests. It is off unless a process is started with a fault file.
//!
//! The process that opens a connection applies the faults of both its directions, by the address that it dialed.
//! So a cut between two processes needs a rule in the file of each. A listener applies the rules for
//! [`CLIENTS_REMOTE`] to the connections that do not come from a process with a fault file.

mod bandwidth;
mod injector;
mod schema;
mod stream;

use std::net::{IpAddr, Ipv4Addr};

pub use injector::FaultInjector;
pub use schema::{BandwidthLimit, DirectionFaults, DiskFaults, FAULT_FILE_VERSION, FaultFile, LinkRule, WitnessFaults};

/// The entry of [`LinkRule::remotes`] that selects the connections accepted from clients.
pub const CLIENTS_REMOTE: &str = "clients";

/// The source address of the loopback connections that a process with a fault file opens. A listener tells them
/// from clients by it.
pub(crate) const MEMBER_SOURCE_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));
