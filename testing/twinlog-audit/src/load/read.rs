//! The gets, reads and trims of the load.

use rand::prelude::*;

use super::{Group, Load, choose_timeout};
use crate::api::{ReadRequest, TrimRequest};
use crate::history::{ReadSource, Route};

impl Load {
    pub(super) async fn run_get(&self, group: &Group, rng: &mut StdRng) {
        let mut keys = vec![self.choose_plain_key(rng), self.choose_expiring_key(rng), self.choose_balance_key(rng)];
        keys.extend(self.list_keys().choose_multiple(rng, 3).cloned());
        keys.truncate(rng.random_range(1..=keys.len()));
        let attempt = self.client.send_get(self.choose_route(group, rng), group.id, keys, choose_timeout(rng)).await;
        group.update_hints(&attempt);
    }

    pub(super) async fn run_read(&self, group: &Group, rng: &mut StdRng) {
        let request = {
            let hints = group.lock_hints();
            let from_offset = match rng.random_range(0..20) {
                0 => hints.start_offset.saturating_sub(1),
                1 => hints.end_offset + 3,
                2..9 => rng.random_range(hints.start_offset.min(hints.end_offset)..=hints.end_offset),
                _ => hints.end_offset.saturating_sub(rng.random_range(0..5)),
            };
            ReadRequest {
                known_two_copy_offset: None,
                from_time: 0,
                by_logical_time: false,
                group: group.id,
                from_offset,
                max_records: rng.random_range(1..8),
                max_bytes: *[0, 0, 1, 2000].choose(rng).unwrap(),
                generation: hints.generation,
                wait_ms: *[0, 0, 0, 20].choose(rng).unwrap(),
                no_forward: false,
            }
        };
        let (route, source) = if rng.random_bool(0.15) {
            let node_id = self.client.get_replica_node_ids(group.id)[rng.random_range(0..2)];
            (Route { node_id, uses_batch: false, no_forward: false }, ReadSource::Replica)
        } else {
            (self.choose_route(group, rng), ReadSource::Read)
        };
        group.update_hints(&self.client.send_read(route, source, request, choose_timeout(rng)).await);
    }

    /// Trims only records that the history already holds, so that the checker knows the whole log.
    pub(super) async fn run_trim(&self, group: &Group, rng: &mut StdRng) {
        let request = {
            let hints = group.lock_hints();
            let before_offset = hints.recorded_offset.saturating_sub(rng.random_range(0..200));
            TrimRequest { group: group.id, before_offset, generation: hints.generation, no_forward: false }
        };
        group.update_hints(&self.client.send_trim(self.choose_route(group, rng), request, choose_timeout(rng)).await);
    }
}
