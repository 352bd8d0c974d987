//! When a replica fences, campaigns, pairs, transfers its leadership and is removed.
//!
//! Consensus makes the first four safe at any time, so these functions only choose the time. They have no side effects:
//! `group::reconcile` collects their inputs and acts on their results.

pub(crate) mod catch_up;
pub(crate) mod failover;
pub(crate) mod failure;
pub(crate) mod heartbeats;
pub(crate) mod leadership;
pub(crate) mod pairing;
pub(crate) mod rack;
pub(crate) mod removal;
pub(crate) mod timeouts;
