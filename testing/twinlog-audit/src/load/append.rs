//! Sends appends with retries, concurrent duplicates, late repeats, and other contents under the same identity.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::prelude::*;

use super::request::change_one_field;
use super::{AcknowledgedWrite, Group, Load, choose_timeout};
use crate::api::{AppendRequest, NewRecord};
use crate::conversion::convert_append;
use crate::history::{Attempt, ErrorCode, Event, Route};

const MAX_ATTEMPTS: u32 = 12;
const MAX_REPEATABLE_APPENDS: usize = 128;

/// An append that is in the history and can be sent.
#[derive(Clone)]
pub struct PreparedAppend {
    id: u64,
    created_us: u64,
    request: AppendRequest,
}

impl Load {
    pub(super) async fn run_append(&self, group: &Group, rng: &mut StdRng) {
        let id = self.next_append_id.fetch_add(1, Ordering::Relaxed);
        let mut request = self.create_random_request(id, group, rng);
        if rng.random_bool(0.4) {
            request.idempotency_key = format!("{}/order{id}", self.run_id).into_bytes();
            let append = self.prepare_append(id, request);
            self.send_with_conflicts(group, &append, rng).await;
            group.add_repeatable_append(append, rng);
            return;
        }
        let producer = rng.random_bool(0.8).then(|| group.producers.choose(rng)).flatten();
        if let Some(producer) = producer {
            let unused_id = format!("{}/{id}", self.run_id);
            producer.lock().unwrap().assign_sequence(&mut request, unused_id, rng.random_bool(0.15));
        }
        let append = self.prepare_append(id, request);
        let Some(producer) = producer else { return self.retry_while_not_applied(group, &append, rng).await };

        let last_code = self.send_with_conflicts(group, &append, rng).await;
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

    /// Retries `append`, and returns the error code of its final reply. Some calls also send other contents under its
    /// idempotency key or sequence, at the same time or afterwards.
    async fn send_with_conflicts(&self, group: &Group, append: &PreparedAppend, rng: &mut StdRng) -> Option<ErrorCode> {
        let mut conflict_rng = StdRng::from_rng(rng);
        let send_concurrent_conflict = async {
            if conflict_rng.random_bool(0.05) {
                self.send_other_contents(group, append, &mut conflict_rng).await;
            }
        };
        let (last_attempt, ()) = tokio::join!(self.retry_until_outcome(group, append, rng), send_concurrent_conflict);
        match &last_attempt {
            Some(attempt) if has_outcome(attempt) && rng.random_bool(0.08) => {
                self.send_changed_field(group, append, rng).await;
            }
            // If no attempt was applied, the identity must still be free.
            _ if rng.random_bool(if last_attempt.is_some() { 0.03 } else { 0.3 }) => {
                self.send_other_contents(group, append, rng).await;
            }
            _ => {}
        }
        last_attempt?.get_error_code()
    }

    async fn send_other_contents(&self, group: &Group, original: &PreparedAppend, rng: &mut StdRng) {
        let id = self.next_append_id.fetch_add(1, Ordering::Relaxed);
        let AppendRequest { records, conditions, .. } = self.create_random_request(id, group, rng);
        let request = AppendRequest { records, conditions, ..original.request.clone() };
        self.retry_until_outcome(group, &self.prepare_append(id, request), rng).await;
    }

    /// The log could not tell this request from `original`, which must therefore have an outcome in its generation.
    async fn send_changed_field(&self, group: &Group, original: &PreparedAppend, rng: &mut StdRng) {
        let id = self.next_append_id.fetch_add(1, Ordering::Relaxed);
        let mut request = original.request.clone();
        change_one_field(&mut request, rng);
        self.retry_until_outcome(group, &self.prepare_append(id, request), rng).await;
    }

    /// Repeats an append with an idempotency key from any earlier time of the run, in the current generation.
    pub async fn repeat_earlier_append(&self, group: &Group, rng: &mut StdRng) {
        let Some(mut append) = group.repeatable_appends.lock().unwrap().choose(rng).cloned() else { return };
        append.request.generation = group.lock_hints().generation;
        append.request.min_copies = rng.random_range(0..=2);
        let last_attempt = self.retry_until_outcome(group, &append, rng).await;
        if last_attempt.as_ref().is_some_and(has_outcome) && rng.random_bool(0.3) {
            self.send_changed_field(group, &append, rng).await;
        }
    }

    /// Returns an append of one keyless record that needs two copies.
    pub fn prepare_two_copy_append(&self, group: &Group) -> PreparedAppend {
        let (id, request) = self.create_keyless_request(group);
        self.prepare_append(id, AppendRequest { min_copies: 2, ..request })
    }

    fn create_keyless_request(&self, group: &Group) -> (u64, AppendRequest) {
        let id = self.next_append_id.fetch_add(1, Ordering::Relaxed);
        let records = vec![NewRecord { value: self.format_value_prefix(id, 0), ..Default::default() }];
        let generation = group.lock_hints().generation;
        (id, AppendRequest { group: Some(group.id), records, generation, ..Default::default() })
    }

    /// Sends one append with the retry loop of `docs/reference/api.md` until it succeeds, as a client that knows only `node_id`.
    pub async fn run_documented_retry_loop(&self, group: &Group, node_id: u32) {
        let (id, request) = self.create_keyless_request(group);
        let idempotency_key = format!("{}/order{id}", self.run_id).into_bytes();
        let append = self.prepare_append(id, AppendRequest { idempotency_key, ..request });
        let first_route = Route { node_id, uses_batch: false, no_forward: false };
        let mut route = first_route;
        for attempt_index in 0u64.. {
            let timeout = Duration::from_millis(250 << attempt_index.min(3));
            let attempt = self.send_append(group, &append, route, timeout).await;
            if attempt.reply.is_ok() {
                return;
            }
            route = self.find_hinted_route(&attempt).unwrap_or(first_route);
            let max_delay_ms = (10 * attempt_index.pow(2)).min(500);
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..=max_delay_ms))).await;
        }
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

    /// Without an idempotency key or a producer ID, only "not applied" makes a retry safe.
    async fn retry_while_not_applied(&self, group: &Group, append: &PreparedAppend, rng: &mut StdRng) {
        let mut route = self.choose_route(group, rng);
        for _ in 0..3 {
            let attempt = self.send_append(group, append, route, choose_timeout(rng)).await;
            if !attempt.is_not_applied() || self.is_stopping() {
                return;
            }
            route = self.find_hinted_route(&attempt).unwrap_or_else(|| self.choose_route(group, rng));
        }
    }

    /// Sends `append` until a reply is final, and returns that attempt.
    async fn retry_until_outcome(&self, group: &Group, append: &PreparedAppend, rng: &mut StdRng) -> Option<Attempt> {
        let attempt_count = if rng.random_bool(0.05) { 1 } else { MAX_ATTEMPTS };
        for attempt_index in 0..attempt_count {
            let copy_count = if rng.random_bool(0.1) { 2 } else { 1 };
            let calls: Vec<_> = (0..copy_count)
                .map(|_| self.send_append(group, append, self.choose_route(group, rng), choose_timeout(rng)))
                .collect();
            if let Some(attempt) = futures::future::join_all(calls).await.into_iter().find(is_final) {
                return Some(attempt);
            }
            if self.is_stopping() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..=(1 << attempt_index).min(200)))).await;
        }
        None
    }
}

impl Group {
    /// Once the sample is full, few appends enter it, so that it keeps early ones.
    fn add_repeatable_append(&self, append: PreparedAppend, rng: &mut StdRng) {
        let mut appends = self.repeatable_appends.lock().unwrap();
        if appends.len() < MAX_REPEATABLE_APPENDS {
            appends.push(append);
        } else if rng.random_bool(0.1) {
            appends[rng.random_range(0..MAX_REPEATABLE_APPENDS)] = append;
        }
    }
}

fn has_outcome(attempt: &Attempt) -> bool {
    attempt.reply.is_ok() || attempt.is_logged_refusal()
}

fn is_final(attempt: &Attempt) -> bool {
    use ErrorCode::{GenerationMismatch, IdempotencyMismatch, ProducerExpired, ResultDiscarded};
    has_outcome(attempt)
        || matches!(
            attempt.get_error_code(),
            Some(GenerationMismatch | IdempotencyMismatch | ProducerExpired | ResultDiscarded)
        )
}
