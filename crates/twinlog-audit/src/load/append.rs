//! Builds appends, and sends them with retries, concurrent duplicates and late repeats.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::prelude::*;

use super::{AcknowledgedWrite, Group, Load, choose_timeout};
use crate::api::{self, AppendRequest, BalanceChange, NewRecord, condition::Kind};
use crate::conversion::convert_append;
use crate::history::{Attempt, ErrorCode, Event, Route};

const MAX_ATTEMPTS: u32 = 12;

/// An append that is in the history and can be sent.
pub struct PreparedAppend {
    id: u64,
    created_us: u64,
    request: AppendRequest,
}

impl Load {
    pub(super) async fn run_append(&self, group: &Group, rng: &mut StdRng) {
        let id = self.next_append_id.fetch_add(1, Ordering::Relaxed);
        let mut request = self.create_random_request(id, group, rng);
        let producer = rng.random_bool(0.8).then(|| group.producers.choose(rng)).flatten();
        if let Some(producer) = producer {
            let unused_id = format!("{}/{id}", self.run_id);
            producer.lock().unwrap().assign_sequence(&mut request, unused_id, rng.random_bool(0.15));
        }
        let append = self.prepare_append(id, request);
        let Some(producer) = producer else { return self.retry_while_not_applied(group, &append, rng).await };

        let last_code = self.retry_until_outcome(group, &append, rng).await;
        // Half of the late repeats are of a sequence that may have been confirmed since.
        let (has_late_repeat, closes_early) = (rng.random_bool(0.04), rng.random());
        let close_sequence =
            || producer.lock().unwrap().close_sequence(&append.request, last_code == Some(ErrorCode::ProducerExpired));
        if closes_early {
            close_sequence();
        }
        if has_late_repeat && !self.is_stopping() {
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..2000))).await;
            self.retry_until_outcome(group, &append, rng).await;
        }
        close_sequence();
    }

    /// Returns an append of one keyless record that needs two copies.
    pub fn prepare_two_copy_append(&self, group: &Group) -> PreparedAppend {
        let id = self.next_append_id.fetch_add(1, Ordering::Relaxed);
        let records = vec![NewRecord { value: self.format_value_prefix(id, 0), ..Default::default() }];
        let generation = group.lock_hints().generation;
        let request = AppendRequest { group: Some(group.id), records, generation, min_copies: 2, ..Default::default() };
        self.prepare_append(id, request)
    }

    fn prepare_append(&self, id: u64, request: AppendRequest) -> PreparedAppend {
        self.client.recorder.record_event(Event::Append(convert_append(id, &request)));
        PreparedAppend { id, created_us: self.client.recorder.get_time_us(), request }
    }

    pub async fn send_append(
        &self,
        group: &Group,
        append: &PreparedAppend,
        route: Route,
        timeout: Duration,
    ) -> Attempt {
        let attempt = self.client.send_append(route, append.id, append.request.clone(), timeout).await;
        group.update_hints(&attempt);
        if let (Ok(success), Some(acknowledgement)) = (&attempt.reply, attempt.get_acknowledgement()) {
            let (created_us, mut hints) = (append.created_us, group.lock_hints());
            if hints.latest_write.is_none_or(|write| write.created_us < created_us) {
                let (leader_node_id, copies) = (success.leader_node_id, acknowledgement.copies);
                hints.latest_write = Some(AcknowledgedWrite { created_us, leader_node_id, copies });
            }
        }
        attempt
    }

    /// Without a producer ID, only "not applied" makes a retry safe.
    async fn retry_while_not_applied(&self, group: &Group, append: &PreparedAppend, rng: &mut StdRng) {
        for _ in 0..3 {
            let attempt = self.send_append(group, append, self.choose_route(group, rng), choose_timeout(rng)).await;
            if !attempt.is_not_applied() || self.is_stopping() {
                return;
            }
        }
    }

    /// Sends `append` until a reply is final, and returns that reply's error code.
    async fn retry_until_outcome(&self, group: &Group, append: &PreparedAppend, rng: &mut StdRng) -> Option<ErrorCode> {
        let attempt_count = if rng.random_bool(0.05) { 1 } else { MAX_ATTEMPTS };
        for attempt_index in 0..attempt_count {
            let copy_count = if rng.random_bool(0.1) { 2 } else { 1 };
            let calls: Vec<_> = (0..copy_count)
                .map(|_| self.send_append(group, append, self.choose_route(group, rng), choose_timeout(rng)))
                .collect();
            if let Some(attempt) = futures::future::join_all(calls).await.into_iter().find(is_final) {
                return attempt.get_error_code();
            }
            if self.is_stopping() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..=(1 << attempt_index).min(200)))).await;
        }
        None
    }

    fn format_value_prefix(&self, id: u64, record_index: usize) -> Vec<u8> {
        format!("{}/{id}/{record_index}/", self.run_id).into_bytes()
    }

    fn create_random_request(&self, id: u64, group: &Group, rng: &mut StdRng) -> AppendRequest {
        let create_put = |key: String| NewRecord { key: key.into_bytes(), ..Default::default() };
        let create_delete = |key| NewRecord { tombstone: true, ..create_put(key) };
        let create_add =
            |key, delta, minimum| NewRecord { add: Some(BalanceChange { delta, minimum }), ..create_put(key) };
        let (key, mixed_key) = (self.choose_plain_key(rng), self.format_key("mixed", 0));
        let amount = rng.random_range(1..100);
        let mut records = vec![create_put(if rng.random_bool(0.2) { String::new() } else { key.clone() })];
        match rng.random_range(0..20) {
            0..7 => {}
            7..10 => records.extend((0..rng.random_range(1..6)).map(|_| create_put(self.choose_plain_key(rng)))),
            10..12 => records.push(create_delete(self.choose_plain_key(rng))),
            12..17 => records.extend([
                create_add(self.choose_balance_key(rng), -amount, Some(-50)),
                create_add(self.choose_balance_key(rng), amount, None),
            ]),
            17 => records.push(if rng.random() { create_put(mixed_key) } else { create_delete(mixed_key) }),
            _ => records.push(create_add(mixed_key, *[amount, i64::MAX, i64::MIN].choose(rng).unwrap(), None)),
        }
        records.shuffle(rng);
        for (record_index, record) in records.iter_mut().enumerate() {
            if !record.tombstone && record.add.is_none() {
                record.value = self.format_value_prefix(id, record_index);
                let prefix_bytes = record.value.len();
                record.value.resize(prefix_bytes + choose_padding_bytes(rng), 0);
                rng.fill_bytes(&mut record.value[prefix_bytes..]);
            }
        }

        let hints = group.lock_hints();
        let condition_count = *[0, 0, 0, 0, 0, 1, 1, 2].choose(rng).unwrap();
        let conditions = (0..condition_count).map(|_| match (rng.random_range(0..4), hints.key_versions.get(&key)) {
            (0, _) => Kind::NextOffset(hints.end_offset),
            (1 | 2, Some(&version)) => Kind::KeyVersion(api::KeyVersion { key: key.clone().into_bytes(), version }),
            _ => Kind::KeyAbsent(self.choose_plain_key(rng).into_bytes()),
        });
        AppendRequest {
            group: Some(group.id),
            records,
            conditions: conditions.map(|kind| api::Condition { kind: Some(kind) }).collect(),
            min_copies: *[0, 0, 1, 1, 2].choose(rng).unwrap(),
            generation: hints.generation,
            ..Default::default()
        }
    }
}

fn choose_padding_bytes(rng: &mut StdRng) -> usize {
    match rng.random_range(0..1000) {
        0 => rng.random_range(0..150_000),
        1..200 => 0,
        _ => rng.random_range(100..1200),
    }
}

fn is_final(attempt: &Attempt) -> bool {
    use ErrorCode::{GenerationMismatch, ProducerExpired, ResultDiscarded};
    let Err(failure) = &attempt.reply else { return true };
    failure.logged || matches!(failure.code, GenerationMismatch | ProducerExpired | ResultDiscarded)
}
