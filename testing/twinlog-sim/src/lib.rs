//! Deterministic simulation of whole twinlog clusters.
//!
//! The real shard, consensus, storage, witness scheduler and client dispatcher run on a simulated clock, network,
//! store and disk. One thread executes one event at a time, and one seed determines every choice.
//! [`run_seed`] runs a random fault schedule, and a [`Simulation`] runs a scripted one.
//! [`run_benchmark`] measures a large cluster through one fault.

mod accounts;
mod backup;
mod benchmark;
mod capacity;
mod channel_repair;
mod checker;
mod client;
mod clock;
mod config;
mod consumers;
mod convergence;
mod copy;
mod cut_check;
mod damage;
mod disk;
mod event;
mod fault;
mod forced_recovery;
mod library_client;
mod limits;
mod link;
mod machines;
mod network;
mod node;
mod operator;
mod records;
mod rejoin_check;
mod relay;
mod schedule;
mod simulation;
mod store;
mod store_capacity;
mod transfers;
mod upgrade;
mod violation;
mod workload;

pub use benchmark::{
    BenchmarkFault, BenchmarkLeaderRack, BenchmarkOptions, BenchmarkRack, BenchmarkReport, BenchmarkStore, Hardware,
    LatencySummary, PhaseReport, SlowNodeOptions, SlowNodeReport, SlownessCause, run_benchmark,
    run_slow_node_benchmark,
};
pub use config::SimulationConfig;
pub use fault::{Fault, FaultId};
pub use network::Target;
pub use rejoin_check::run_rejoin_seed;
pub use schedule::{
    RunSummary, run_backup_seed, run_consumer_seed, run_history_seed, run_ledger_seed, run_seed, run_slow_node_seed,
    run_striped_wal_seed, run_transfer_seed,
};
pub use simulation::{Simulation, Statistics};
pub use store_capacity::StoreCounts;
pub use violation::{Property, Violation};
