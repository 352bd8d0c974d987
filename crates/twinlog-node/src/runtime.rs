//! The Tokio runtime of the shard's thread: when it polls its sockets, and how busy it is (journal/node/poll-pacing.md).

use std::{
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tokio::runtime::{Builder, Runtime};

/// The task polls after which Tokio takes new events before the tasks that are already runnable. Its default is below
/// the tasks that one `epoll` wakes under load, which would spread their input over several iterations.
const EVENT_INTERVAL: u32 = 255;

thread_local! {
    static POLL_PACER: Arc<PollPacer> = Arc::default();
    static BUSY_TIMER: Arc<BusyTimer> = Arc::default();
}

/// Creates the runtime for one [`Node`](crate::Node) on the calling thread. On any other runtime, a node serves its
/// clients on the shard's thread at every load, and handles each message at once.
pub fn create_runtime(max_poll_interval: Duration) -> io::Result<Runtime> {
    let (pacer, park_timer, unpark_timer) =
        (PollPacer::get_current(), BusyTimer::get_current(), BusyTimer::get_current());
    Builder::new_current_thread()
        // Tokio panics if its last blocking thread has exited, and the process may start no other.
        .thread_keep_alive(Duration::MAX)
        .event_interval(EVENT_INTERVAL)
        .global_queue_interval(EVENT_INTERVAL)
        .on_thread_park(move || pacer.wait_for_flush(max_poll_interval.saturating_sub(park_timer.record_park())))
        .on_thread_unpark(move || unpark_timer.record_unpark())
        .enable_all()
        .build()
}

/// Lets an idle runtime wait for the end of the WAL flush instead of the next message. A write that arrives meanwhile
/// needs the next flush anyway, so all of them share one wake-up, and one frame for each peer.
#[derive(Default)]
pub(crate) struct PollPacer {
    is_pacing: Mutex<bool>,
    pacing_ended: Condvar,
}

impl PollPacer {
    /// Returns the pacer of the calling thread's runtime.
    pub fn get_current() -> Arc<Self> {
        POLL_PACER.with(Arc::clone)
    }

    /// Delays the runtime's next poll until [`Self::end_pacing`], or until its `max_poll_interval` has passed.
    pub fn set_pacing(&self, is_pacing: bool) {
        *lock_mutex(&self.is_pacing) = is_pacing;
    }

    pub fn is_pacing(&self) -> bool {
        *lock_mutex(&self.is_pacing)
    }

    pub fn end_pacing(&self) {
        if std::mem::take(&mut *lock_mutex(&self.is_pacing)) {
            self.pacing_ended.notify_one();
        }
    }

    fn wait_for_flush(&self, timeout: Duration) {
        let result = self.pacing_ended.wait_timeout_while(lock_mutex(&self.is_pacing), timeout, |is_pacing| *is_pacing);
        *result.unwrap_or_else(PoisonError::into_inner).0 = false;
    }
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

    /// Returns the time since the thread was unparked.
    pub fn record_park(&self) -> Duration {
        let mut state = lock_mutex(&self.0);
        let duration = state.unpark_time.take().map_or(Duration::ZERO, |time| time.elapsed());
        state.completed_time += duration;
        duration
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

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    /// Returns a paced runtime's pacer, and a channel on which it reports that a closed socket is readable.
    fn start_paced_runtime(max_poll_interval: Duration) -> (Arc<PollPacer>, mpsc::Receiver<()>) {
        let ((pacer_sender, pacer), (readable_sender, readable)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            create_runtime(max_poll_interval).unwrap().block_on(async {
                let (socket, _) = tokio::net::UnixStream::pair().unwrap();
                PollPacer::get_current().set_pacing(true);
                pacer_sender.send(PollPacer::get_current()).unwrap();
                socket.readable().await.unwrap();
                readable_sender.send(()).unwrap();
            })
        });
        (pacer.recv().unwrap(), readable)
    }

    #[test]
    fn paced_runtime_polls_at_the_end_of_the_flush() {
        let (pacer, readable) = start_paced_runtime(Duration::from_secs(3600));
        assert!(readable.recv_timeout(Duration::from_millis(100)).is_err());
        pacer.end_pacing();
        readable.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn paced_runtime_polls_during_a_stalled_flush() {
        let (_pacer, readable) = start_paced_runtime(Duration::from_millis(1));
        readable.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
