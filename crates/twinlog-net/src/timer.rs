//! A timer of the kernel.

use std::{
    io,
    os::fd::OwnedFd,
    time::{Duration, Instant},
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// A timerfd. Tokio's timers round up to 1 ms, and wake their thread once more if they cross a multiple of 64 ms.
pub struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    deadline: Instant,
}

impl PreciseTimer {
    /// Creates a stopped timer. Needs a Tokio runtime.
    #[allow(unsafe_code, reason = "Tokio has no safe way to register a timerfd")]
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: `timer` is an `OwnedFd`, so its descriptor stays open and unchanged while the `AsyncFd` owns it.
        let descriptor = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { descriptor, deadline: Instant::now() })
    }

    /// Starts the timer, or replaces its deadline.
    pub fn set_deadline(&mut self, deadline: Instant) -> io::Result<()> {
        self.deadline = deadline;
        // A value of 0 would stop the timer.
        let remaining = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(remaining).map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)?;
        Ok(())
    }

    /// Completes once for each deadline that is not replaced. Cancellation safe.
    pub async fn wait_for_deadline(&mut self) -> io::Result<()> {
        loop {
            // The registration is edge-triggered and setting the timer resets its count, so no read is needed.
            self.descriptor.readable().await?.clear_ready();
            if Instant::now() >= self.deadline {
                return Ok(());
            }
        }
    }

    /// Waits until `deadline`. Always lets the runtime's other tasks run.
    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        if deadline <= Instant::now() {
            tokio::task::yield_now().await;
            return Ok(());
        }
        self.set_deadline(deadline)?;
        self.wait_for_deadline().await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn only_the_last_deadline_ends_the_wait() {
        let mut timer = PreciseTimer::new().unwrap();
        for (first_delay_ms, last_delay_ms) in [(3_600_000, 0), (0, 30), (3_600_000, 30)] {
            timer.set_deadline(Instant::now() + Duration::from_millis(first_delay_ms)).unwrap();
            sleep(Duration::from_millis(2)).await;
            let deadline = Instant::now() + Duration::from_millis(last_delay_ms);
            timer.set_deadline(deadline).unwrap();
            timeout(Duration::from_secs(60), timer.wait_for_deadline()).await.unwrap().unwrap();
            assert!(Instant::now() >= deadline);
        }
    }
}
