//! Passes recent calls from one client to another, which repeats them.

use std::{collections::VecDeque, sync::Mutex};

use rand::Rng;

use crate::lock_mutex;

/// The oldest call that is repeated. A cluster's idempotency window must be longer.
const MAX_AGE_US: u64 = 30_000_000;
/// Half of the repeats are among this many of the newest calls, which are often still in flight.
const NEWEST_COUNT: usize = 8;
/// After this many draws of its own calls, a client repeats one of those.
const MAX_DRAW_COUNT: usize = 8;

struct Offer<T> {
    time_us: u64,
    client_index: u32,
    call: T,
}

/// A sample of the calls that this machine has sent, oldest first.
pub struct RepeatPool<T>(Mutex<VecDeque<Offer<T>>>);

impl<T: Copy> RepeatPool<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// Adds a call that the client `client_index` has started at `time_us`.
    pub fn add_call(&self, time_us: u64, client_index: u32, call: T) {
        lock_mutex(&self.0).push_back(Offer { time_us, client_index, call });
    }

    /// Draws a call, of another client than `client_index` if possible.
    pub fn draw_call(&self, time_us: u64, client_index: u32, rng: &mut impl Rng) -> Option<T> {
        let mut offers = lock_mutex(&self.0);
        while offers.pop_front_if(|offer| offer.time_us + MAX_AGE_US < time_us).is_some() {}
        if offers.is_empty() {
            return None;
        }
        let first_index = if rng.random() { offers.len().saturating_sub(NEWEST_COUNT) } else { 0 };
        let mut draw_offer = || &offers[rng.random_range(first_index..offers.len())];
        let foreign_offer = (0..MAX_DRAW_COUNT).map(|_| draw_offer()).find(|offer| offer.client_index != client_index);
        Some(foreign_offer.unwrap_or_else(draw_offer).call)
    }
}
