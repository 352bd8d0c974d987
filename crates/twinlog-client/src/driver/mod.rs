//! Runs the [`Dispatcher`] on Tokio: one task for timers, one for metadata, and a few per connection.

mod channel;
mod connection;
mod metadata;
mod progress;
mod source_race;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use rand::{Rng, TryRngCore, rngs::OsRng};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};
use tokio_util::sync::CancellationToken;

use connection::Connection;
pub use metadata::{download_metadata, fetch_metadata, request_from_connected_nodes};

use crate::dispatcher::{Dispatcher, Submission};
use crate::{ClientConfig, ClusterMetadata};

/// The state that the client's handles and tasks share.
pub struct Driver {
    pub config: ClientConfig,
    /// One permit for each unused byte of `max_pending_bytes`.
    pub capacity: Semaphore,
    /// Waiting callers and connection tasks lock this directly, so their calls need no hand-off to a central task.
    dispatcher: Mutex<Dispatcher>,
    /// Calls of threads that must not wait for `dispatcher`, which a connection holds for a whole batch of replies.
    queued_submissions: Mutex<Vec<Submission>>,
    submissions_queued: Notify,
    /// The established connections, by node ID.
    connections: Mutex<HashMap<u32, Arc<Connection>>>,
    /// By node ID, the address at which another node has given the last answer.
    reassigned_addresses: Mutex<HashMap<u32, String>>,
    /// The origin of the dispatcher's clock.
    start_time: Instant,
    pub runtime: Handle,
    timer_changed: Notify,
    metadata_requested: Notify,
    metadata_changed: watch::Sender<()>,
    /// Sources of metadata in addition to the nodes that it lists.
    endpoints: Vec<String>,
    shutdown: CancellationToken,
}

impl Driver {
    /// Starts the tasks.
    pub fn start(metadata: Arc<ClusterMetadata>, endpoints: Vec<String>, config: ClientConfig) -> Arc<Self> {
        // Children of `fork` share the state of `rand::rng()`, and would get equal producer IDs from it.
        let seed = OsRng.unwrap_err().random();
        let mut dispatcher = Dispatcher::new(metadata, &config, seed);
        dispatcher.set_endpoints(endpoints.clone());
        dispatcher.set_start_unix_ms(std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let driver = Arc::new(Self {
            capacity: Semaphore::new(config.max_pending_bytes as usize),
            dispatcher: Mutex::new(dispatcher),
            queued_submissions: Mutex::default(),
            submissions_queued: Notify::new(),
            config,
            connections: Mutex::default(),
            reassigned_addresses: Mutex::default(),
            start_time: Instant::now(),
            runtime: Handle::current(),
            timer_changed: Notify::new(),
            metadata_requested: Notify::new(),
            metadata_changed: watch::Sender::new(()),
            endpoints,
            shutdown: CancellationToken::new(),
        });
        driver.spawn_task(driver.clone().run_timers());
        driver.spawn_task(driver.clone().run_submissions());
        driver.spawn_task(metadata::refresh_metadata(driver.clone()));
        driver.spawn_task(metadata::resolve_node_addresses(driver.clone()));
        driver
    }

    pub fn request_metadata_refresh(&self) {
        self.metadata_requested.notify_one();
    }

    /// Starts a driver for the same cluster on the same runtime, with connections of its own. They share metadata.
    pub fn start_copy(self: &Arc<Self>) -> Arc<Self> {
        let _guard = self.runtime.enter();
        let metadata = self.update_dispatcher(|dispatcher| dispatcher.get_metadata());
        let copy = Self::start(metadata, self.endpoints.clone(), self.config.clone());
        self.spawn_task(self.clone().forward_metadata(copy.clone()));
        copy.spawn_task(copy.clone().forward_metadata(self.clone()));
        copy
    }

    async fn forward_metadata(self: Arc<Self>, recipient: Arc<Self>) {
        let mut changes = self.metadata_changed.subscribe();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let metadata = self.update_dispatcher(|dispatcher| dispatcher.get_metadata());
            recipient.update_dispatcher(|dispatcher| dispatcher.update_metadata(metadata));
        }
    }

    /// Submits a call. The permits return to `capacity` when it completes.
    pub fn submit(self: &Arc<Self>, submission: Submission, permit: SemaphorePermit<'_>) {
        permit.forget();
        self.update_dispatcher(|dispatcher| {
            self.submit_queued_calls(dispatcher);
            dispatcher.submit(submission);
        });
    }

    /// Like [`Driver::submit`], but a task does the work.
    pub fn queue_submission(&self, submission: Submission, permit: SemaphorePermit<'_>) {
        permit.forget();
        let mut submissions = self.queued_submissions.lock().unwrap_or_else(PoisonError::into_inner);
        submissions.push(submission);
        let is_first = submissions.len() == 1;
        drop(submissions);
        if is_first {
            self.submissions_queued.notify_one();
        }
    }

    /// The lock of `dispatcher` keeps the calls in order.
    fn submit_queued_calls(&self, dispatcher: &mut Dispatcher) {
        let submissions = std::mem::take(&mut *self.queued_submissions.lock().unwrap_or_else(PoisonError::into_inner));
        submissions.into_iter().for_each(|submission| dispatcher.submit(submission));
    }

    async fn run_submissions(self: Arc<Self>) {
        loop {
            self.submissions_queued.notified().await;
            self.update_dispatcher(|dispatcher| self.submit_queued_calls(dispatcher));
        }
    }

    /// Ends the tasks and fails the pending calls.
    pub fn shut_down(self: &Arc<Self>) {
        self.shutdown.cancel();
        self.update_dispatcher(|dispatcher| {
            self.submit_queued_calls(dispatcher);
            dispatcher.fail_all_calls();
        });
    }

    /// Calls `update` under the lock, then performs the resulting effects without the lock.
    pub fn update_dispatcher<T>(self: &Arc<Self>, update: impl FnOnce(&mut Dispatcher) -> T) -> T {
        let (result, effects) = {
            let mut dispatcher = self.dispatcher.lock().unwrap_or_else(PoisonError::into_inner);
            dispatcher.set_time(self.start_time.elapsed().as_millis() as u64);
            (update(&mut dispatcher), dispatcher.take_effects())
        };
        for request in effects.connections {
            self.spawn_task(connection::run_connection(self.clone(), request));
        }
        for node_id in effects.pinged_node_ids {
            if let Some(connection) = self.lock_connections().get(&node_id) {
                connection.ping_requested.notify_one();
            }
        }
        if effects.has_earlier_timer {
            self.timer_changed.notify_one();
        }
        if effects.needs_metadata {
            self.metadata_requested.notify_one();
        }
        if effects.has_new_metadata {
            self.metadata_changed.send_replace(());
        }
        self.capacity.add_permits(effects.released_bytes);
        for (callback, call_result) in effects.completions {
            // A panic would end the task that all other calls need. The panic hook has reported it.
            let _panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| callback(call_result)));
        }
        result
    }

    pub fn lock_reassigned_addresses(&self) -> MutexGuard<'_, HashMap<u32, String>> {
        self.reassigned_addresses.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_connections(&self) -> MutexGuard<'_, HashMap<u32, Arc<Connection>>> {
        self.connections.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }

    async fn run_timers(self: Arc<Self>) {
        loop {
            let next_time_ms = self.update_dispatcher(Dispatcher::handle_timers);
            let changed = self.timer_changed.notified();
            match next_time_ms.and_then(|time_ms| self.start_time.checked_add(Duration::from_millis(time_ms))) {
                Some(deadline) => drop(tokio::time::timeout_at(deadline.into(), changed).await),
                None => changed.await,
            }
        }
    }
}
