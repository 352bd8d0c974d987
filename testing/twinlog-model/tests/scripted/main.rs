//! Scripted races of the consensus code. Every step also checks the safety properties of the model.

mod bypass;
mod elections;
mod forgotten_leader;
mod late_replies;
mod move_epochs;
mod operations;
mod regressions;
mod restarts;
mod storm;
mod tail_elections;
mod tail_epochs;
mod tail_failover;
mod tail_release;
mod tail_resignation;
mod tail_retention;
mod test_group;
mod two_copies;
