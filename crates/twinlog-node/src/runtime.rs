//! The Tokio runtime of the shard's thread, and how busy it is (journal/node/shared-thread.md).

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tokio::runtime::{Builder, Runtime};

/// The task polls after which Tokio takes new events before the tasks that are already runnable. Its default is below
/// the tasks that one `epoll` wakes under load, which would spread their input over several iterations.
const EVENT_INTERVAL: u32 = 255;

thread_local! {
    static BUSY_TIMER: Arc<BusyTimer> = Arc::default();
}

/// Creates the runtime for one [`Node`](crate::Node) on the calling thread. On any other runtime, a node serves its
/// clients on the shard's thread at every load.
pub fn create_runtime() -> io::Result<Runtime> {
    let (park_timer, unpark_timer) = (BusyTimer::get_current(), BusyTimer::get_current());
    Builder::new_current_thread()
        // Tokio panics if its last blocking thread has exited, and the process may start no other.
        .thread_keep_alive(Duration::MAX)
        .event_interval(EVENT_INTERVAL)
        .global_queue_interval(EVENT_INTERVAL)
        .on_thread_park(move || park_timer.record_park())
        .on_thread_unpark(move || unpark_timer.record_unpark())
        .enable_all()
        .build()
}

/// Measures the wall time in which a thread is not parked. Unlike CPU time, that includes its waits for a CPU.
#[derive(Default)]
pub(crate) struct BusyTimer(Mutex<BusyState>);

/// The work of the shard's thread since its start.
#[derive(Clone, Copy, Default)]
pub(crate) struct ThreadTotals {
    pub busy_time: Duration,
    pub iteration_count: u64,
}

#[derive(Default)]
struct BusyState {
    completed_time: Duration,
    iteration_count: u64,
    unpark_time: Option<Instant>,
}

impl BusyTimer {
    /// Returns the timer of the calling thread.
    pub fn get_current() -> Arc<Self> {
        BUSY_TIMER.with(Arc::clone)
    }

    pub fn record_unpark(&self) {
        lock_mutex(&self.0).unpark_time = Some(Instant::now());
    }

    pub fn record_park(&self) {
        let mut state = lock_mutex(&self.0);
        let duration = state.unpark_time.take().map_or(Duration::ZERO, |time| time.elapsed());
        state.completed_time += duration;
    }

    pub fn is_parked(&self) -> bool {
        lock_mutex(&self.0).unpark_time.is_none()
    }

    /// Counts an iteration of the event loop.
    pub fn record_iteration(&self) {
        lock_mutex(&self.0).iteration_count += 1;
    }

    pub fn get_totals(&self) -> ThreadTotals {
        let state = lock_mutex(&self.0);
        let busy_time = state.completed_time + state.unpark_time.map_or(Duration::ZERO, |time| time.elapsed());
        ThreadTotals { busy_time, iteration_count: state.iteration_count }
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
