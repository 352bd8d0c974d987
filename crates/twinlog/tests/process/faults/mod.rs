//! Failure scenarios on real processes, under load. docs/internals/testing.md maps each scenario to its test.
//!
//! A script injects faults and waits for conditions, never for a speed. Afterwards the checker verifies the
//! whole history, and every group must have returned to two identical copies.

mod bypass;
mod disks;
mod forwarding_grid;
mod hung_payee;
mod lost_rack;
mod namespaces;
mod network;
mod processes;
mod relays;
mod scenario;
mod tools;
mod transfers;
mod witness;
