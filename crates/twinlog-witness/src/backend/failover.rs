//! Keeps one working connection to any of a store's processes.
//!
//! A late reply does not show that a process has failed, because the store may be saturated. So
//! silence or a failed call causes a health check, and a connection is replaced only when a new one passes its health
//! check first. Nothing is sent while no call is pending.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::select_all, stream::FuturesUnordered};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use twinlog_core::Backoff;

use twinlog_witness_scheduler::get_storm_duration;

use crate::StoreError;

/// The delay between the first connection attempts to successive endpoints.
const ATTEMPT_STAGGER: Duration = Duration::from_millis(25);
/// The delay after a failed attempt or health check doubles within this range, so that hundreds of
/// nodes do not keep a store busy that is trying to elect a leader.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(40), Duration::from_millis(400));
/// A silent attempt is joined by a new one at this interval, which avoids TCP's exponential back-off.
const SILENT_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// Limits a connection attempt with its health check. It allows for a round trip of several seconds.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits a call's wait for a connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A slow health check delays the searches for another endpoint for this long.
const SLOW_CHECK_RETENTION: Duration = Duration::from_secs(10);

/// The protocol-specific part of a [`Failover`].
pub(super) trait Connector: Send + Sync + 'static {
    type Connection: Clone + Send + Sync + 'static;

    /// Calls without any answer for this long or for [`get_storm_duration`], plus one round trip, cause a health check. After as
    /// long again, new connections are opened.
    const SILENCE_INTERVAL: Duration;
    /// After a slow health check, new connections are opened only after twice its duration, up to this limit. Silent attempts
    /// back off to it too. Each connection adds to the load of a saturated store.
    const MAX_SEARCH_DELAY: Duration = Duration::ZERO;

    /// Runs until each of `endpoints` has been resolved once, so that no change of the endpoint waits for DNS.
    fn resolve_endpoints(&self, endpoints: Vec<String>) -> impl Future<Output = ()> + Send;

    /// Connects to `address`. The connection may cancel `closed` to report that it has ended.
    fn open_connection(
        &self,
        address: &str,
        closed: CancellationToken,
    ) -> impl Future<Output = Result<Self::Connection, StoreError>> + Send;

    /// Succeeds if the process can serve calls, without queueing behind other calls.
    fn check_health(&self, connection: &Self::Connection) -> impl Future<Output = Result<(), StoreError>> + Send;

    /// Returns once the messages that a replaced `connection` is transferring have had the time for that.
    fn wait_for_transfers(_connection: &Self::Connection) -> impl Future<Output = ()> + Send {
        async {}
    }
}

/// Runs calls on the current connection, and replaces it in the background.
pub(super) struct Failover<C: Connector> {
    supervisor: Arc<Supervisor<C>>,
    _task: AbortOnDropHandle<()>,
}

type SharedLink<C> = Arc<Link<<C as Connector>::Connection>>;

struct Supervisor<C: Connector> {
    connector: C,
    endpoints: Vec<String>,
    node_count: AtomicUsize,
    /// The current link, or why there is none. Each call that waits for a link holds a receiver.
    current: watch::Sender<Result<SharedLink<C>, StoreError>>,
    link_needed: Notify,
    /// By endpoint, the cause of its last failure since there was a link.
    failure_reasons: Mutex<BTreeMap<usize, StoreError>>,
    /// The end and the duration of the slowest recent health check that has passed.
    slowest_check: Mutex<Option<(Instant, Duration)>>,
}

/// A connection and its activity.
struct Link<T> {
    connection: T,
    endpoint_index: usize,
    round_trip: Duration,
    closed: CancellationToken,
    /// Also notified when a call fails.
    call_started: Notify,
    pending_call_count: AtomicUsize,
    /// Counts only successes, because one process can refuse what the others accept.
    answer_count: AtomicU64,
    /// Set if a call has failed since the last health check began.
    has_failed_call: AtomicBool,
}

/// Counts a call as pending until its future completes or is dropped.
struct PendingCall<'a>(&'a AtomicUsize);

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl<T> Link<T> {
    fn has_pending_calls(&self) -> bool {
        self.pending_call_count.load(Ordering::Relaxed) > 0
    }
}

fn is_open<T>(link: &Result<Arc<Link<T>>, StoreError>) -> bool {
    link.as_ref().is_ok_and(|link| !link.closed.is_cancelled())
}

fn create_silence_error(address: &str) -> StoreError {
    StoreError::Unavailable(format!("no answer from {address}"))
}

/// Waits for the next of a series of growing, jittered intervals.
async fn wait_before_retry(backoff: &mut Backoff) {
    backoff.record_failure();
    let delay = backoff.draw_delay(&mut rand::rng());
    sleep(delay).await;
}

impl<C: Connector> Failover<C> {
    /// Connects at the first call. `endpoints` must not be empty.
    pub fn new(connector: C, endpoints: Vec<String>) -> Self {
        let current = watch::Sender::new(Err(create_silence_error(&endpoints.join(", "))));
        let supervisor = Arc::new(Supervisor {
            connector,
            endpoints,
            node_count: AtomicUsize::new(0),
            current,
            link_needed: Notify::new(),
            failure_reasons: Mutex::default(),
            slowest_check: Mutex::default(),
        });
        let task_supervisor = supervisor.clone();
        let task = tokio::spawn(async move {
            let lookups = task_supervisor.connector.resolve_endpoints(task_supervisor.endpoints.clone());
            tokio::join!(lookups, task_supervisor.clone().maintain_link());
        });
        Self { _task: AbortOnDropHandle::new(task), supervisor }
    }

    /// Runs `call` at most once, and fails it if its connection ends or was replaced a while ago.
    pub async fn run_call<T, F>(&self, call: impl FnOnce(C::Connection) -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let link = self.wait_for_link().await?;
        link.pending_call_count.fetch_add(1, Ordering::Relaxed);
        let _pending_call = PendingCall(&link.pending_call_count);
        link.call_started.notify_one();
        let result = link.closed.run_until_cancelled(call(link.connection.clone())).await.unwrap_or_else(|| {
            let address = &self.supervisor.endpoints[link.endpoint_index];
            Err(StoreError::Unavailable(format!("the connection to {address} has ended or failed a health check")))
        });
        link.answer_count.fetch_add(u64::from(result.is_ok()), Ordering::Relaxed);
        if result.is_err() {
            link.has_failed_call.store(true, Ordering::Relaxed);
            link.call_started.notify_one();
        }
        result
    }

    /// See [`crate::Store::set_node_count`].
    pub fn set_node_count(&self, node_count: usize) {
        self.supervisor.node_count.store(node_count, Ordering::Relaxed);
    }

    /// Starts to connect unless a connection is open, so that a later call need not wait for one.
    pub fn prepare_connection(&self) {
        if !is_open(&self.supervisor.current.borrow()) {
            self.supervisor.link_needed.notify_one();
        }
    }

    /// Waits for an open connection, and returns when that ends before another has replaced it.
    pub async fn wait_for_disconnection(&self) {
        let mut updates = self.supervisor.current.subscribe();
        loop {
            let link = updates.wait_for(is_open).await.map(|link| link.clone());
            let Ok(Ok(link)) = link else { unreachable!("self has the sender, and the link is open") };
            if link.closed.run_until_cancelled(updates.changed()).await.is_none() {
                return;
            }
        }
    }

    async fn wait_for_link(&self) -> Result<SharedLink<C>, StoreError> {
        let mut updates = self.supervisor.current.subscribe();
        if !is_open(&updates.borrow_and_update()) {
            self.supervisor.link_needed.notify_one();
            let is_final = |link: &Result<_, _>| is_open(link) || matches!(link, Err(StoreError::Refused(_)));
            let wait_for_result = async { while updates.changed().await.is_ok() && !is_final(&updates.borrow()) {} };
            let _elapsed = timeout(CONNECT_TIMEOUT, wait_for_result).await;
        }
        updates.borrow().clone()
    }
}

impl<C: Connector> Supervisor<C> {
    async fn maintain_link(self: Arc<Self>) {
        let mut first_index = rand::random_range(0..self.endpoints.len());
        loop {
            self.link_needed.notified().await;
            let mut selected = tokio::select! {
                link = self.select_link(first_index) => Some(link),
                () = self.wait_until_unused() => None,
            };
            while let Some(link) = selected {
                self.current.send_modify(|current| *current = Ok(link.clone()));
                self.lock_failure_reasons().clear();
                first_index = link.endpoint_index + 1;
                selected = link.closed.run_until_cancelled(self.wait_for_replacement(&link)).await;
                if let Some(replacement) = &selected {
                    let (from, to) =
                        (&self.endpoints[link.endpoint_index], &self.endpoints[replacement.endpoint_index]);
                    tracing::info!(from, to, "replaced a connection to the witness store");
                    tokio::spawn(self.clone().close_after_draining(link.clone()));
                }
            }
        }
    }

    /// Lets the pending calls of a replaced link finish, for as long as its process is only slow.
    async fn close_after_draining(self: Arc<Self>, link: SharedLink<C>) {
        loop {
            let interval = self.get_search_delay().max(C::SILENCE_INTERVAL * 8);
            let (result, ()) =
                tokio::join!(timeout(interval, self.check_health(&link.connection)), sleep(C::SILENCE_INTERVAL * 8));
            if !matches!(result, Ok(Ok(_))) || !link.has_pending_calls() {
                break;
            }
        }
        C::wait_for_transfers(&link.connection).await;
        link.closed.cancel();
    }

    /// Returns once `link` has stopped working and another one works.
    async fn wait_for_replacement(&self, link: &SharedLink<C>) -> SharedLink<C> {
        // A process that is slow but healthy is checked less and less often.
        let mut interval_factor = 1;
        loop {
            if !link.has_pending_calls() {
                link.call_started.notified().await;
            }
            let answer_count = link.answer_count.load(Ordering::Relaxed);
            let storm_duration = get_storm_duration(self.node_count.load(Ordering::Relaxed));
            let silence_interval = C::SILENCE_INTERVAL.max(storm_duration) + link.round_trip;
            sleep(silence_interval * interval_factor).await;
            // Calls that their callers abandon are never pending for long, but `call_started` shows them.
            let is_in_use = link.has_pending_calls() || link.call_started.notified().now_or_never().is_some();
            let is_silent = is_in_use && link.answer_count.load(Ordering::Relaxed) == answer_count;
            if !link.has_failed_call.swap(false, Ordering::Relaxed) && !is_silent {
                interval_factor = 1;
                continue;
            }
            interval_factor = (interval_factor * 2).min(4);
            let wait_until_healthy = self.wait_until_healthy(link.endpoint_index, &link.connection, None);
            let find_replacement = async {
                sleep(silence_interval.max(self.get_search_delay())).await;
                self.select_link(link.endpoint_index + 1).await
            };
            tokio::select! {
                biased;
                _ = wait_until_healthy => {}
                replacement = find_replacement => return replacement,
            }
        }
    }

    /// Returns once no call has waited for a link for as long as an attempt may take.
    async fn wait_until_unused(&self) {
        loop {
            self.current.closed().await;
            if timeout(ATTEMPT_TIMEOUT, self.link_needed.notified()).await.is_err() {
                return;
            }
        }
    }

    /// Tries all endpoints, from `first_index` on, until one passes the health check.
    async fn select_link(&self, first_index: usize) -> SharedLink<C> {
        let endpoint_count = self.endpoints.len();
        let stagger = ATTEMPT_STAGGER.max(self.get_search_delay() / 2);
        let start_attempts = |offset: usize| {
            Box::pin(self.retry_endpoint((first_index + offset) % endpoint_count, stagger * offset as u32))
        };
        select_all((0..endpoint_count).map(start_attempts)).await.0
    }

    async fn retry_endpoint(&self, endpoint_index: usize, start_delay: Duration) -> SharedLink<C> {
        if !start_delay.is_zero() {
            sleep(start_delay).await;
        }
        let mut attempts = FuturesUnordered::new();
        let mut retry_backoff = RETRY_BACKOFF;
        loop {
            if attempts.is_empty() {
                attempts.push(self.open_link(endpoint_index));
            }
            let backoff = (SILENT_ATTEMPT_INTERVAL * 2 * attempts.len() as u32).min(C::MAX_SEARCH_DELAY);
            match timeout(SILENT_ATTEMPT_INTERVAL.max(backoff).max(self.get_search_delay()), attempts.next()).await {
                Ok(Some(Ok(link))) => return link,
                Ok(Some(Err(error))) => {
                    self.report_failure(endpoint_index, error);
                    wait_before_retry(&mut retry_backoff).await;
                }
                Ok(None) | Err(_) => attempts.push(self.open_link(endpoint_index)),
            }
        }
    }

    /// Repeats the health check until it passes, or fails after `give_up_time`. Returns the round
    /// trip of the check that passed.
    async fn wait_until_healthy(
        &self,
        endpoint_index: usize,
        connection: &C::Connection,
        give_up_time: Option<Instant>,
    ) -> Result<Duration, StoreError> {
        let mut retry_backoff = RETRY_BACKOFF;
        loop {
            match self.check_health(connection).await {
                Ok(round_trip) => return Ok(round_trip),
                Err(error) if give_up_time.is_some_and(|time| Instant::now() >= time) => return Err(error),
                Err(error) => self.report_failure(endpoint_index, error),
            }
            wait_before_retry(&mut retry_backoff).await;
        }
    }

    /// Runs one health check, and returns its round trip.
    async fn check_health(&self, connection: &C::Connection) -> Result<Duration, StoreError> {
        let start_time = Instant::now();
        self.connector.check_health(connection).await?;
        let (round_trip, mut slowest_check) = (start_time.elapsed(), self.lock_slowest_check());
        let max_round_trip = slowest_check.map_or(round_trip, |(_, duration)| duration.max(round_trip));
        if round_trip * 2 >= max_round_trip {
            *slowest_check = Some((Instant::now(), max_round_trip));
        }
        Ok(round_trip)
    }

    fn get_search_delay(&self) -> Duration {
        self.lock_slowest_check().map_or(Duration::ZERO, |(_, duration)| (duration * 2).min(C::MAX_SEARCH_DELAY))
    }

    fn lock_slowest_check(&self) -> MutexGuard<'_, Option<(Instant, Duration)>> {
        let mut slowest_check = self.slowest_check.lock().unwrap_or_else(PoisonError::into_inner);
        slowest_check.take_if(|(end_time, _)| end_time.elapsed() >= SLOW_CHECK_RETENTION);
        slowest_check
    }

    fn lock_failure_reasons(&self) -> MutexGuard<'_, BTreeMap<usize, StoreError>> {
        self.failure_reasons.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes `error` part of the result of the calls that find no link. A process that is down must not
    /// hide the reason that another one gives, and a refusal is final only if every process gives one.
    fn report_failure(&self, endpoint_index: usize, error: StoreError) {
        if is_open(&self.current.borrow()) {
            return;
        }
        let mut reasons = self.lock_failure_reasons();
        reasons.insert(endpoint_index, error);
        let refusal_count = reasons.values().filter(|error| matches!(error, StoreError::Refused(_))).count();
        let create_error =
            if refusal_count == self.endpoints.len() { StoreError::Refused } else { StoreError::Unavailable };
        let error = create_error(self.join_failure_reasons(&reasons));
        self.current.send_modify(|current| *current = Err(error));
    }

    /// Omits a reason that differs from an earlier one only in the address at its start.
    fn join_failure_reasons(&self, reasons: &BTreeMap<usize, StoreError>) -> String {
        let mut causes = BTreeSet::new();
        let mut distinct_reasons = Vec::new();
        for (endpoint_index, error) in reasons {
            let reason = error.get_reason();
            if causes.insert(reason.trim_start_matches(&self.endpoints[*endpoint_index])) {
                distinct_reasons.push(reason);
            }
        }
        distinct_reasons.join("; ")
    }

    async fn open_link(&self, endpoint_index: usize) -> Result<SharedLink<C>, StoreError> {
        let address = &self.endpoints[endpoint_index];
        let attempt = async {
            let closed = CancellationToken::new();
            let connection = self.connector.open_connection(address, closed.clone()).await?;
            // A process that answers keeps its connection for a while, because a handshake costs more.
            let round_trip = self
                .wait_until_healthy(endpoint_index, &connection, Some(Instant::now() + SILENT_ATTEMPT_INTERVAL / 2))
                .await?;
            Ok(Arc::new(Link {
                connection,
                endpoint_index,
                round_trip,
                closed,
                call_started: Notify::new(),
                pending_call_count: AtomicUsize::new(0),
                answer_count: AtomicU64::new(0),
                has_failed_call: AtomicBool::new(false),
            }))
        };
        timeout(ATTEMPT_TIMEOUT, attempt).await.unwrap_or_else(|_| Err(create_silence_error(address)))
    }
}

#[cfg(test)]
mod tests;
