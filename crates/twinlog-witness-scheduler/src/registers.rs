//! Batches a node's register calls, and decides when an unanswered call has an unknown outcome.
//!
//! A timer cannot tell a lost reply from a store that is slow or saturated, and giving up on a slow
//! store multiplies its load. So a batch is given up early only when the store has answered a batch
//! that was sent later. If there is no later batch, the scheduler sends a *loss check*: one read
//! whose only purpose is to be answered. TCP detects losses in the same way (RFC 8985).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::{GroupId, MonotonicTime, RegisterReply, RegisterRequest};

use super::{
    congestion::{RoundTripEstimate, Window, get_storm_write_duration},
    queue::{CallQueue, Priority},
};

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
const BACKOFF_BATCH_CALLS: usize = 16;
const MAX_LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Multiplies `silence_timeout` and `MAX_LOSS_CHECK_INTERVAL` from a timeout until the next answer.
const SILENCE_FACTOR: u32 = 4;
/// The window is reset after the scheduler has been idle for this long.
const IDLE_RESET_INTERVAL: Duration = Duration::from_millis(100);
/// A reply shows a fast or a slow store for this long, or for its own latency if that is longer.
const LATENCY_RETENTION: Duration = Duration::from_secs(1);
/// The most batches that are remembered only to measure the latency of their reply.
const MAX_UNTRACKED_BATCHES: usize = 256;

/// The limits of a [`RegisterScheduler`]. `WitnessConfig::get_scheduler_config` returns
/// those of a backend, and the default is that of the CAS service.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SchedulerConfig {
    /// The most calls in one batch.
    pub max_batch_calls: usize,
    /// The most calls in flight before the store's latency has been measured.
    pub initial_window_calls: usize,
    /// The upper bound of the window.
    pub max_window_calls: usize,
    /// No batch is given up, and no loss check is sent, sooner than this.
    pub min_timeout: Duration,
    /// A batch is given up after the store has answered nothing for this long, or for four round
    /// trips if that is longer. Further batches wait four times as long.
    pub silence_timeout: Duration,
    /// A claim to take over in a cut lasts at least this long without a renewal, for a store whose reads do not show the
    /// latency of its writes.
    pub min_claim_timeout: Duration,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            max_batch_calls: 128,
            initial_window_calls: 2048,
            max_window_calls: 16_384,
            min_timeout: Duration::from_millis(150),
            silence_timeout: Duration::from_secs(10),
            min_claim_timeout: Duration::ZERO,
        }
    }
}

/// Identifies a batch of one scheduler. IDs increase in the order of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(pub u64);

/// Independent calls on distinct groups, for `Witness::execute_batch`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegisterBatch {
    pub id: BatchId,
    pub calls: Vec<(GroupId, RegisterRequest)>,
}

/// The outcome of a [`RegisterBatch`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchResult {
    pub id: BatchId,
    /// One reply per call, in order. Absent replies count as [`RegisterReply::Unknown`], so an empty
    /// vector reports the failure of the whole batch.
    pub replies: Vec<RegisterReply>,
}

/// Counters and gauges of a [`RegisterScheduler`], for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SchedulerStatistics {
    /// Reads sent, loss checks included.
    pub read_count: u64,
    /// Compare-and-swap calls sent.
    pub cas_count: u64,
    /// Calls that ended with an unknown outcome.
    pub unknown_count: u64,
    pub queued_calls: usize,
    pub calls_in_flight: usize,
    pub window_calls: usize,
}

struct SentBatch {
    sent_at: MonotonicTime,
    group_ids: Vec<GroupId>,
    /// Set once the store has answered a later batch.
    loss_deadline: Option<MonotonicTime>,
}

/// Schedules the register calls of one node. Every submitted call gets exactly one reply from
/// [`Self::poll_reply`], and the calls of one group are sent and answered in submission order.
///
/// In each loop iteration, call [`Self::handle_timeouts`], drain [`Self::poll_reply`], and then
/// drain [`Self::poll_batch`].
pub struct RegisterScheduler {
    config: SchedulerConfig,
    /// `config.min_timeout`, or more in a large cluster.
    min_loss_timeout: Duration,
    queue: CallQueue,
    batches_in_flight: BTreeMap<BatchId, SentBatch>,
    /// The send times of loss checks and of batches that were given up.
    untracked_batches: BTreeMap<BatchId, MonotonicTime>,
    replies: VecDeque<(GroupId, RegisterReply)>,
    next_batch_id: BatchId,
    window: Window,
    round_trip: RoundTripEstimate,
    /// The latency of the last reply since `busy_since`. In a storm it shows the store's queue before `round_trip` does.
    last_latency: Duration,
    /// Until when the last reply that took longer than `min_timeout` counts.
    slow_until: MonotonicTime,
    fast_call_count: usize,
    /// When the first batch was sent after a moment without any queued or unanswered call.
    busy_since: Option<MonotonicTime>,
    is_held: bool,
    last_send_time: MonotonicTime,
    last_reply_time: MonotonicTime,
    /// Loss checks sent since the last reply.
    loss_check_count: u32,
    /// Stretches the timeouts of a silent store, so that 600 nodes do not outpace a very slow one.
    silence_factor: u32,
    /// Set from a failure until the next success.
    backoff: Option<Backoff>,
    random: SmallRng,
    statistics: SchedulerStatistics,
}

#[derive(Clone, Copy)]
struct Backoff {
    started_at: MonotonicTime,
    interval: Duration,
    resume_at: MonotonicTime,
}

impl RegisterScheduler {
    /// Creates an idle scheduler. `seed` determines the jitter of its back-off.
    pub fn new(config: SchedulerConfig, seed: u64) -> Self {
        Self {
            window: Window::new(config.initial_window_calls.max(1), config.max_window_calls.max(1)),
            min_loss_timeout: config.min_timeout,
            config,
            queue: CallQueue::default(),
            batches_in_flight: BTreeMap::new(),
            untracked_batches: BTreeMap::new(),
            replies: VecDeque::new(),
            next_batch_id: BatchId(0),
            round_trip: RoundTripEstimate::default(),
            last_latency: Duration::ZERO,
            slow_until: MonotonicTime::default(),
            fast_call_count: 0,
            busy_since: None,
            is_held: false,
            last_send_time: MonotonicTime::default(),
            last_reply_time: MonotonicTime::default(),
            loss_check_count: 0,
            silence_factor: 1,
            backoff: None,
            random: SmallRng::seed_from_u64(seed),
            statistics: SchedulerStatistics::default(),
        }
    }

    pub fn get_config(&self) -> &SchedulerConfig {
        &self.config
    }

    /// Allows for the queue that a rack cut of `node_count` nodes leaves in the store.
    pub fn set_node_count(&mut self, node_count: usize) {
        self.min_loss_timeout = self.config.min_timeout.max(get_storm_write_duration(node_count));
    }

    /// Queues a call. It waits for the replies to all earlier calls of `group_id`.
    pub fn submit(&mut self, group_id: GroupId, request: RegisterRequest, priority: Priority) {
        self.queue.push(group_id, request, priority);
    }

    /// Raises the queued calls of `group_id` to at least `priority`. Does nothing if there are none.
    pub fn raise_priority(&mut self, group_id: GroupId, priority: Priority) {
        self.queue.raise_priority(group_id, priority);
    }

    /// Returns the next batch to send, if the window and the back-off allow one.
    pub fn poll_batch(&mut self, now: MonotonicTime) -> Option<RegisterBatch> {
        if self.get_send_time().is_some_and(|send_time| send_time <= now) {
            return Some(self.send_queued_calls(now));
        }
        if self.get_loss_check_time()? > now {
            return None;
        }
        let group_id = *self.batches_in_flight.last_key_value()?.1.group_ids.first()?;
        let batch = self.create_batch(now, vec![(group_id, RegisterRequest::Read)]);
        self.loss_check_count += 1;
        self.record_send_time(batch.id, now);
        Some(batch)
    }

    /// Takes the result of a batch. Results may come late, in any order, or never.
    pub fn complete_batch(&mut self, now: MonotonicTime, result: BatchResult) {
        let is_answered = result.replies.iter().any(|reply| *reply != RegisterReply::Unknown);
        let batch = self.batches_in_flight.remove(&result.id);
        let sent_at = batch.as_ref().map(|batch| batch.sent_at).or_else(|| self.untracked_batches.remove(&result.id));
        let Some(sent_at) = sent_at else { return };
        if is_answered {
            self.fast_call_count = self.count_fast_calls(now) + result.replies.len();
            self.record_answer(now, sent_at);
        }
        let Some(batch) = batch else { return };
        if is_answered {
            let has_backlog = self.queue.get_next_priority().is_some();
            self.window.record_reply(now, sent_at, batch.group_ids.len(), has_backlog);
        } else {
            self.start_backoff(now, sent_at);
        }
        self.deliver_replies(batch, result.replies);
    }

    /// Gives up the batches whose deadline has passed. Their calls get [`RegisterReply::Unknown`].
    pub fn handle_timeouts(&mut self, now: MonotonicTime) {
        let mut is_store_silent = false;
        while let Some((id, _)) = self.get_first_timeout().filter(|(_, deadline)| *deadline <= now) {
            let Some(batch) = self.batches_in_flight.remove(&id) else { return };
            if batch.loss_deadline.is_none() {
                is_store_silent = true;
                self.start_backoff(now, batch.sent_at);
            }
            self.record_send_time(id, batch.sent_at);
            self.deliver_replies(batch, Vec::new());
        }
        if is_store_silent {
            self.silence_factor = SILENCE_FACTOR;
        }
    }

    /// Returns the next reply for a replica.
    pub fn poll_reply(&mut self) -> Option<(GroupId, RegisterReply)> {
        self.replies.pop_front()
    }

    /// Returns when the scheduler must be polled next, if no input arrives before then.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let timeout = self.get_first_timeout().map(|(_, deadline)| deadline);
        [self.get_send_time(), self.get_loss_check_time(), timeout].into_iter().flatten().min()
    }

    /// Returns the measured latency of a batch, with the queueing in the store but without outages (R6).
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.get_value()
    }

    /// Reports whether the caller sends no batch because the store has not answered a probe. Queued calls then count as
    /// outstanding, and start again at their release.
    pub fn set_held(&mut self, now: MonotonicTime, is_held: bool) {
        let was_held = std::mem::replace(&mut self.is_held, is_held);
        if (is_held || was_held) && self.batches_in_flight.is_empty() {
            self.busy_since = (is_held && self.queue.count_queued_groups() > 0).then(|| self.busy_since.unwrap_or(now));
        }
    }

    /// Returns for how long calls have been outstanding without interruption. This shows a slow
    /// store before its first reply does.
    pub fn get_busy_duration(&self, now: MonotonicTime) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |busy_since| now.duration_since(busy_since))
    }

    /// Returns the latency of the last reply or the age of the oldest unanswered batch, whichever is longer. It is zero
    /// while no call is outstanding.
    pub fn get_current_latency(&self, now: MonotonicTime) -> Duration {
        let oldest_batch = self.batches_in_flight.values().next();
        oldest_batch.map_or(Duration::ZERO, |batch| now.duration_since(batch.sent_at)).max(self.last_latency)
    }

    /// Returns how many calls the store has just answered, or 0 if a recent or outstanding batch took over `min_timeout`.
    pub fn count_fast_calls(&self, now: MonotonicTime) -> usize {
        let is_slow = now < self.slow_until || self.get_current_latency(now) > self.config.min_timeout;
        if is_slow || now > self.last_reply_time + LATENCY_RETENTION { 0 } else { self.fast_call_count }
    }

    /// Returns false if the last batch has failed, or if outstanding calls have had no reply for `timeout`.
    pub fn is_store_answering(&self, now: MonotonicTime, timeout: Duration) -> bool {
        self.backoff.is_none() && self.get_busy_duration(now).min(now.duration_since(self.last_reply_time)) < timeout
    }

    /// Returns the current counters and gauges.
    pub fn get_statistics(&self) -> SchedulerStatistics {
        SchedulerStatistics {
            queued_calls: self.queue.count_queued_groups(),
            calls_in_flight: self.queue.count_groups_in_flight(),
            window_calls: self.window.get_size(),
            ..self.statistics
        }
    }

    /// Returns how many more calls of `priority` may be in flight.
    fn count_free_slots(&self, priority: Priority) -> usize {
        let limit = match priority {
            // A failing store gets one small batch at a time.
            _ if self.backoff.is_some() && !self.batches_in_flight.is_empty() => 0,
            _ if self.backoff.is_some() => BACKOFF_BATCH_CALLS,
            // Background calls leave room for urgent ones, in the window and in the store's queue.
            Priority::Background => self.window.get_size().div_ceil(8),
            Priority::Idle | Priority::ClientsAsking | Priority::ClientsWaiting => self.window.get_size(),
        };
        limit.saturating_sub(self.queue.count_groups_in_flight())
    }

    fn can_send_next_call(&self) -> bool {
        self.queue.get_next_priority().is_some_and(|priority| self.count_free_slots(priority) > 0)
    }

    fn get_send_time(&self) -> Option<MonotonicTime> {
        self.can_send_next_call().then(|| self.backoff.map(|backoff| backoff.resume_at).unwrap_or_default())
    }

    fn send_queued_calls(&mut self, now: MonotonicTime) -> RegisterBatch {
        let last_activity = self.last_reply_time.max(self.last_send_time);
        if self.batches_in_flight.is_empty() && now.duration_since(last_activity) >= IDLE_RESET_INTERVAL {
            self.window.reset();
        }
        self.busy_since.get_or_insert(now);
        let mut calls = Vec::new();
        while calls.len() < self.config.max_batch_calls.max(1) && self.can_send_next_call() {
            calls.extend(self.queue.pop());
        }
        let group_ids = calls.iter().map(|(group_id, _)| *group_id).collect();
        let batch = self.create_batch(now, calls);
        self.batches_in_flight.insert(batch.id, SentBatch { sent_at: now, group_ids, loss_deadline: None });
        batch
    }

    fn create_batch(&mut self, now: MonotonicTime, calls: Vec<(GroupId, RegisterRequest)>) -> RegisterBatch {
        let read_count = calls.iter().filter(|(_, request)| *request == RegisterRequest::Read).count();
        self.statistics.read_count += read_count as u64;
        self.statistics.cas_count += (calls.len() - read_count) as u64;
        self.last_send_time = now;
        let id = self.next_batch_id;
        self.next_batch_id.0 += 1;
        RegisterBatch { id, calls }
    }

    fn record_send_time(&mut self, id: BatchId, sent_at: MonotonicTime) {
        self.untracked_batches.insert(id, sent_at);
        if self.untracked_batches.len() > MAX_UNTRACKED_BATCHES {
            self.untracked_batches.pop_first();
        }
    }

    /// Updates the latency estimate, and starts the loss timer of each batch that was overtaken.
    fn record_answer(&mut self, now: MonotonicTime, sent_at: MonotonicTime) {
        let latency = now.duration_since(sent_at);
        self.round_trip.record_reply(now, sent_at);
        self.last_latency = latency;
        if latency > self.config.min_timeout {
            self.slow_until = now + latency.max(LATENCY_RETENTION);
        }
        self.last_reply_time = now;
        self.loss_check_count = 0;
        self.silence_factor = 1;
        self.backoff = None;
        let timeout = (self.get_expected_latency() * 3 / 2).max(self.min_loss_timeout);
        // If this node was paused, the overtaken reply may be next in its input queue.
        let earliest_deadline = now + self.config.min_timeout / 8;
        // Batches that were sent together can enter a saturated store's queue in any order.
        let reordering_window = self.config.min_timeout / 4;
        for batch in self.batches_in_flight.values_mut().filter(|batch| batch.sent_at + reordering_window <= sent_at) {
            batch.loss_deadline.get_or_insert((batch.sent_at + timeout).max(earliest_deadline));
        }
    }

    /// Doubles the back-off, unless the failed batch was sent before the current one began.
    fn start_backoff(&mut self, now: MonotonicTime, sent_at: MonotonicTime) {
        let interval = match self.backoff {
            None => MIN_BACKOFF,
            Some(backoff) if sent_at < backoff.started_at => return,
            Some(backoff) => (backoff.interval * 2).min(MAX_BACKOFF),
        };
        let resume_at = now + interval.mul_f64(self.random.random_range(0.5..1.0));
        self.backoff = Some(Backoff { started_at: now + Duration::from_nanos(1), interval, resume_at });
    }

    fn deliver_replies(&mut self, batch: SentBatch, replies: Vec<RegisterReply>) {
        let replies = replies.into_iter().chain(std::iter::repeat(RegisterReply::Unknown));
        for (group_id, reply) in batch.group_ids.into_iter().zip(replies) {
            self.statistics.unknown_count += u64::from(reply == RegisterReply::Unknown);
            self.queue.release_group(group_id);
            self.replies.push_back((group_id, reply));
        }
        if self.batches_in_flight.is_empty() && self.queue.count_queued_groups() == 0 {
            self.busy_since = None;
            self.last_latency = Duration::ZERO;
        }
    }

    fn get_expected_latency(&self) -> Duration {
        self.round_trip.get_value().max(self.last_latency)
    }

    fn get_first_timeout(&self) -> Option<(BatchId, MonotonicTime)> {
        let silence_timeout = (self.config.silence_timeout * self.silence_factor).max(self.get_expected_latency() * 4);
        let get_deadline = |batch: &SentBatch| {
            batch.loss_deadline.unwrap_or(batch.sent_at.max(self.last_reply_time) + silence_timeout)
        };
        self.batches_in_flight.iter().map(|(id, batch)| (*id, get_deadline(batch))).min_by_key(|(_, time)| *time)
    }

    /// Returns when to send a loss check, if the newest batch has not been overtaken.
    fn get_loss_check_time(&self) -> Option<MonotonicTime> {
        self.batches_in_flight.last_key_value().filter(|(_, batch)| batch.loss_deadline.is_none())?;
        let base_interval = (self.get_expected_latency() / 2).max(self.min_loss_timeout);
        let interval = base_interval * (1 << self.loss_check_count.min(8));
        let max_interval = (MAX_LOSS_CHECK_INTERVAL * self.silence_factor).max(base_interval);
        Some(self.last_send_time + interval.min(max_interval))
    }
}
