//! Scripted and random simulations. Every one also checks all five promises at every step.

mod backups;
mod cancelled_fences;
mod capacity;
mod clocks;
mod consumers;
mod damage;
mod failover;
mod generations;
mod lost_rack;
mod moves;
mod operator;
mod producers;
mod rack_cut;
mod records;
mod regressions;
mod relays;
mod scenarios;
mod seeds;
mod support;
mod tail_copies;
mod tail_retention;
mod tail_takeover;
mod tails;
mod takeover;
mod transfers;
mod upgrade;
