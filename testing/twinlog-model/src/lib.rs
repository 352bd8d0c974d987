//! Checks the real consensus code in a model of its environment: disks, links, the witness store and an operator.
//!
//! A [`World`] is one group. Each [`Action`] is one step of it, after which the promises are checked. The model
//! checker, the random walks and the scripted tests differ only in how they choose the actions.

mod action;
mod catalog;
mod enabled;
mod exhaustive;
mod history;
mod holders;
mod liveness;
mod network;
mod node;
mod outputs;
mod random_walk;
mod record;
mod relays;
mod scenario;
mod store;
mod world;

pub use action::{Action, Budget, HolderAction, NodeIndex, RestartKind};
pub use catalog::{list_long_scenarios, list_short_scenarios};
pub use exhaustive::check_exhaustively;
pub use holders::{FIRST_HOLDER, HolderNode};
pub use network::{Delivery, Envelope, Payload};
pub use node::{Disk, Node};
pub use random_walk::{check_random_walk, check_random_walks};
pub use record::{RecordScenario, check_record_scenario, list_long_record_scenarios, list_short_record_scenarios};
pub use relays::{OmittedRule, RouteScenario, check_parallel_read, check_relay_route};
pub use scenario::{Counterexample, Scenario, Statistics};
pub use store::{Call, Store};
pub use world::World;
