//! Decides on which thread the gRPC services run.
//!
//! Threads of their own take HTTP/2, TLS and protobuf off the shard's thread, but cost wake-ups and cache misses. So
//! their tasks stay on the shard's thread until that is busy (journal/node/front-end.md, journal/node/shared-thread.md).

use std::{
    cell::Cell,
    future::poll_fn,
    io,
    sync::{
        Arc, Mutex, PoisonError, RwLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use futures::{
    FutureExt,
    future::{BoxFuture, RemoteHandle},
};
use tokio::runtime::Handle;
use twinlog_net::BackgroundRuntime;

use crate::runtime::{BusyTimer, ThreadTotals};

/// The load that accumulates no excess time, while the clients' tasks share the shard's thread.
const SHARED_LIMITS: LoadLimits = LoadLimits { utilization: 0.75, time_per_iteration: Duration::from_micros(550) };
/// The same for the sum of all threads while the tasks have their own. It is lower, so tasks return only if they can stay.
const DEDICATED_LIMITS: LoadLimits = LoadLimits { utilization: 0.65, time_per_iteration: Duration::from_micros(300) };
/// Tasks that take more of a CPU than this do not return, however short the iterations are without them.
const MAX_RETURNING_UTILIZATION: f64 = 0.55;
/// The process is busy from this excess until the excess is 0 again.
const BUSY_EXCESS: Duration = Duration::from_millis(20);
/// Bounds how long a process stays busy after its load has ended.
const MAX_EXCESS: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// A task stays on a client thread for this long after [`leave_shard_thread`].
const LONG_STEP_INTERVAL: Duration = Duration::from_secs(1);

thread_local! {
    static HAS_LONG_STEP: Cell<bool> = const { Cell::new(false) };
}

/// Moves the current task of a [`ClientSpawner`] to a client thread at its next wake-up, because that will take milliseconds.
pub(crate) fn leave_shard_thread() {
    HAS_LONG_STEP.set(true);
}

/// A load is too high only if it exceeds both limits. The event loop fills any spare time with smaller batches, so its
/// utilization alone does not show that calls wait.
struct LoadLimits {
    /// The busy share of the wall time.
    utilization: f64,
    /// The mean busy time for each iteration of the event loop.
    time_per_iteration: Duration,
}

/// Owns the threads. Once it is dropped, no task of its spawner is polled again.
pub(crate) struct ClientThreads {
    spawner: ClientSpawner,
    _runtime: Option<BackgroundRuntime>,
}

impl ClientThreads {
    /// Starts `thread_count` threads. With 0, clients are always served on the caller's runtime.
    pub fn start(thread_count: usize, poll_interval: Duration) -> io::Result<Self> {
        let runtime =
            (thread_count > 0).then(|| BackgroundRuntime::start("client", thread_count, poll_interval)).transpose()?;
        let shard_timer = BusyTimer::get_current();
        let placement = Placement {
            shard_runtime: Handle::current(),
            client_runtime: runtime.as_ref().map(|runtime| runtime.get_handle().clone()),
            is_stopped: RwLock::new(false),
            is_busy: AtomicBool::new(false),
            load: Mutex::new(LoadMeter::new(Instant::now(), shard_timer.get_totals())),
            shard_timer,
        };
        Ok(Self { spawner: ClientSpawner(Arc::new(placement)), _runtime: runtime })
    }

    /// Returns the runtime of a busy process.
    pub fn get_handle(&self) -> &Handle {
        self.spawner.0.get_runtime(true)
    }

    pub fn get_spawner(&self) -> ClientSpawner {
        self.spawner.clone()
    }
}

impl Drop for ClientThreads {
    fn drop(&mut self) {
        *self.spawner.0.is_stopped.write().unwrap_or_else(PoisonError::into_inner) = true;
    }
}

/// Starts the long tasks of the gRPC services. A short one stays on the thread of the task that starts it.
#[derive(Clone)]
pub(crate) struct ClientSpawner(Arc<Placement>);

struct Placement {
    shard_runtime: Handle,
    client_runtime: Option<Handle>,
    /// Read-locked during each poll, and set before either runtime shuts down. A task that has moved holds timers of
    /// both runtimes, and Tokio panics if a timer is polled after the shutdown of its runtime.
    is_stopped: RwLock<bool>,
    is_busy: AtomicBool,
    shard_timer: Arc<BusyTimer>,
    load: Mutex<LoadMeter>,
}

impl ClientSpawner {
    /// Runs `task`. Whenever it wakes on the wrong thread, it moves to the right one.
    pub fn spawn_task(&self, task: impl Future + Send + 'static) {
        self.0.clone().place_task(task.map(drop).boxed(), None);
    }

    /// Like [`Self::spawn_task`], until the returned handle is dropped.
    pub fn spawn_owned_task(&self, task: impl Future + Send + 'static) -> RemoteHandle<()> {
        let (task, handle) = task.map(drop).remote_handle();
        self.spawn_task(task);
        handle
    }
}

impl Placement {
    fn get_runtime(&self, is_busy: bool) -> &Handle {
        self.client_runtime.as_ref().filter(|_| is_busy).unwrap_or(&self.shard_runtime)
    }

    fn place_task(self: Arc<Self>, mut task: BoxFuture<'static, ()>, mut long_step_at: Option<Instant>) {
        let was_busy = self.needs_client_thread(long_step_at);
        self.get_runtime(was_busy).clone().spawn(async move {
            let must_move = poll_fn(|context| {
                let is_stopped = self.is_stopped.read().unwrap_or_else(PoisonError::into_inner);
                if *is_stopped {
                    return Poll::Ready(false);
                }
                if self.needs_client_thread(long_step_at) != was_busy {
                    return Poll::Ready(true);
                }
                HAS_LONG_STEP.set(false);
                let result = task.poll_unpin(context).map(|()| false);
                long_step_at = HAS_LONG_STEP.get().then(Instant::now).or(long_step_at);
                result
            });
            if must_move.await {
                self.place_task(task, long_step_at);
            }
        });
    }

    fn needs_client_thread(&self, long_step_at: Option<Instant>) -> bool {
        let now = Instant::now();
        self.check_load(now) || long_step_at.is_some_and(|time| now < time + LONG_STEP_INTERVAL)
    }

    /// Returns whether the tasks belong on their own threads.
    fn check_load(&self, now: Instant) -> bool {
        if let Some(client_runtime) = &self.client_runtime
            && let Ok(mut load) = self.load.try_lock()
            && now >= load.sample_time + SAMPLE_INTERVAL
        {
            let metrics = client_runtime.metrics();
            let client_time = (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum();
            self.is_busy.store(load.add_sample(now, self.shard_timer.get_totals(), client_time), Relaxed);
        }
        self.is_busy.load(Relaxed)
    }
}

struct LoadMeter {
    sample_time: Instant,
    /// The work of the shard's thread until `sample_time`.
    shard_totals: ThreadTotals,
    /// The busy time of all client threads until `sample_time`.
    client_time: Duration,
    excess: Duration,
    is_busy: bool,
}

impl LoadMeter {
    fn new(sample_time: Instant, shard_totals: ThreadTotals) -> Self {
        Self { sample_time, shard_totals, client_time: Duration::ZERO, excess: Duration::ZERO, is_busy: false }
    }

    /// Returns whether the process is busy.
    fn add_sample(&mut self, sample_time: Instant, shard_totals: ThreadTotals, client_time: Duration) -> bool {
        let (limits, moved_time) = match self.is_busy {
            true => (DEDICATED_LIMITS, client_time.saturating_sub(self.client_time)),
            false => (SHARED_LIMITS, Duration::ZERO),
        };
        let wall_time = sample_time - self.sample_time;
        let busy_time = shard_totals.busy_time.saturating_sub(self.shard_totals.busy_time) + moved_time;
        let iteration_count = (shard_totals.iteration_count - self.shard_totals.iteration_count) as f64;
        let allowance = wall_time.mul_f64(limits.utilization).max(limits.time_per_iteration.mul_f64(iteration_count));
        let client_excess = (self.excess + moved_time).saturating_sub(wall_time.mul_f64(MAX_RETURNING_UTILIZATION));
        let excess = (self.excess + busy_time).saturating_sub(allowance).max(client_excess).min(MAX_EXCESS);
        let is_busy = if self.is_busy { !excess.is_zero() } else { excess >= BUSY_EXCESS };
        *self = Self { sample_time, shard_totals, client_time, excess, is_busy };
        is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds 1,000 samples of a constant load, each with `iteration_count` iterations. Both utilizations are shares of one CPU.
    fn count_busy_samples(
        meter: &mut LoadMeter,
        shard_utilization: f64,
        grpc_utilization: f64,
        iteration_count: u64,
    ) -> usize {
        let add_sample = |_| {
            let moved_utilization = if meter.is_busy { grpc_utilization } else { 0.0 };
            let utilization = shard_utilization + (grpc_utilization - moved_utilization);
            let shard_totals = ThreadTotals {
                busy_time: meter.shard_totals.busy_time + SAMPLE_INTERVAL.mul_f64(utilization),
                iteration_count: meter.shard_totals.iteration_count + iteration_count,
            };
            let client_time = meter.client_time + SAMPLE_INTERVAL.mul_f64(moved_utilization);
            meter.add_sample(meter.sample_time + SAMPLE_INTERVAL, shard_totals, client_time)
        };
        (0..1000).map(add_sample).filter(|is_busy| *is_busy).count()
    }

    #[test]
    fn process_is_busy_soon_after_a_load_starts_and_idle_within_two_seconds_of_its_end() {
        let mut meter = LoadMeter::new(Instant::now(), ThreadTotals::default());
        let loads = [(0.4, 0.3), (0.6, 0.4), (0.4, 0.3), (0.2, 0.3)];
        assert_eq!(loads.map(|(shard, grpc)| count_busy_samples(&mut meter, shard, grpc, 5)), [0, 993, 1000, 66]);
    }

    #[test]
    fn short_iterations_keep_tasks_on_a_fully_used_thread_unless_they_are_heavy() {
        let mut meter = LoadMeter::new(Instant::now(), ThreadTotals::default());
        let loads = [(0.6, 0.4, 20), (0.6, 0.4, 5), (0.6, 0.4, 20), (0.5, 0.8, 60), (0.6, 0.4, 60)];
        let busy_counts = loads.map(|(shard, grpc, count)| count_busy_samples(&mut meter, shard, grpc, count));
        assert_eq!(busy_counts, [0, 993, 1000, 1000, 66]);
    }

    #[tokio::test]
    async fn task_that_fills_the_client_thread_stays_there_while_the_shard_is_idle() {
        let (threads, shard_timer) = (ClientThreads::start(1, Duration::ZERO).unwrap(), BusyTimer::get_current());
        shard_timer.record_unpark();
        let task = threads.get_spawner().spawn_owned_task(async move {
            let is_on_client_thread = || std::thread::current().name() == Some("client");
            while !is_on_client_thread() {
                tokio::task::yield_now().await;
            }
            // Both threads are busy at first, so the excess outlasts a preemption of the client thread.
            let start_time = Instant::now();
            while start_time.elapsed() < 10 * MAX_EXCESS {
                if start_time.elapsed() > 2 * MAX_EXCESS {
                    shard_timer.record_park();
                }
                std::thread::sleep(2 * SAMPLE_INTERVAL);
                tokio::task::yield_now().await;
                assert!(is_on_client_thread(), "the task returned after {:?}", start_time.elapsed());
            }
        });
        tokio::time::timeout(Duration::from_secs(60), task).await.unwrap();
    }

    #[tokio::test]
    async fn task_that_delays_the_shard_moves_to_the_client_thread() {
        let threads = ClientThreads::start(1, Duration::ZERO).unwrap();
        BusyTimer::get_current().record_unpark();
        let task = threads.get_spawner().spawn_owned_task(async {
            while std::thread::current().name() != Some("client") {
                std::thread::sleep(Duration::from_millis(1));
                tokio::task::yield_now().await;
            }
        });
        tokio::time::timeout(Duration::from_secs(60), task).await.unwrap();
    }

    #[tokio::test]
    async fn task_with_a_timer_of_the_other_runtime_ends_without_a_panic() {
        let threads = ClientThreads::start(1, Duration::ZERO).unwrap();
        let timer = {
            let _context = threads.get_handle().enter();
            tokio::time::sleep(Duration::from_secs(3600))
        };
        // Without a further sample of the load, the task stays on this thread.
        threads.spawner.0.load.lock().unwrap().sample_time += Duration::from_secs(3600);
        let (result_sender, result_receiver) = tokio::sync::oneshot::channel();
        threads.get_spawner().spawn_task(async {
            let has_panicked = std::panic::AssertUnwindSafe(timer).catch_unwind().await.is_err();
            result_sender.send(has_panicked)
        });
        tokio::task::yield_now().await;
        drop(threads);
        assert_eq!(result_receiver.await.ok(), None, "the timer was polled after the shutdown of its runtime");
    }
}
