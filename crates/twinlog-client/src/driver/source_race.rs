//! Gets one large reply from any of many sources.
//!
//! Connections are cheap, so their number doubles until a source answers. A download of the metadata is not: thousands
//! of them share the caller's link, and none ends in time. So a further one starts only when the others have stalled.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::Error;

/// Further sources are tried whenever no data has arrived for this long.
const STAGGER_DELAY: Duration = Duration::from_millis(100);
/// The resolution of the timers.
const MIN_STAGGER_DELAY: Duration = Duration::from_millis(1);
/// Each further download needs this many times as long without data as the last.
const STALL_GROWTH_FACTOR: u32 = 3;
/// After this long a second download starts although data arrives, because the first source may have a slow link.
const SLOW_SOURCE_DELAY: Duration = Duration::from_secs(1);
/// The race lasts beyond its timeout until no data has arrived for this long.
const DOWNLOAD_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the requests of one race share.
pub struct SourceRace {
    download_permits: Semaphore,
    /// Set once the first download has stalled, perhaps because its source is silent.
    has_stalled: AtomicBool,
    /// When data of a download last arrived.
    progress_time: Arc<Mutex<Option<Instant>>>,
}

impl SourceRace {
    pub fn new() -> Self {
        Self { download_permits: Semaphore::new(1), has_stalled: AtomicBool::new(false), progress_time: Arc::default() }
    }

    /// Waits for the turn to download. After a stall, only a source that has completed `ping` gets one.
    pub async fn acquire_turn(&self, ping: impl Future) -> SemaphorePermit<'_> {
        if self.has_stalled.load(Relaxed) {
            ping.await;
        }
        self.download_permits.acquire().await.expect("the semaphore is never closed")
    }

    /// Returns the function that a download calls while its data arrives.
    pub fn create_progress_callback(&self) -> impl Fn() + Unpin + use<> {
        let progress_time = self.progress_time.clone();
        move || *progress_time.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now())
    }

    fn has_progress_within(&self, duration: Duration) -> bool {
        self.progress_time.lock().unwrap_or_else(PoisonError::into_inner).is_some_and(|time| time.elapsed() < duration)
    }

    /// Starts `requests` in order, and returns the first success, or else the messages of the failures. Fails at once if
    /// all refuse.
    pub async fn run_requests<T>(
        &self,
        requests: Vec<impl Future<Output = Result<T, Error>>>,
        timeout: Duration,
    ) -> Result<T, Vec<String>> {
        // Among silent sources, every request starts within half of `timeout`.
        let stagger_delay = STAGGER_DELAY.min(timeout / 2 / (requests.len().max(1).ilog2() + 1)).max(MIN_STAGGER_DELAY);
        let (start_time, mut remaining, mut failures) = (Instant::now(), requests.into_iter(), Vec::new());
        let mut started = FuturesUnordered::from_iter(remaining.next());
        let (mut check_time, mut slow_source_time) = (start_time + stagger_delay, Some(start_time + SLOW_SOURCE_DELAY));
        let (mut stall_count, mut next_stall_count) = (0, 1);
        // Counted in checks and not by the clock, so that a pause of this process ends no race.
        let mut waited_duration = Duration::ZERO;
        loop {
            match timeout_at(check_time, started.next()).await {
                Ok(Some(Ok(output))) => return Ok(output),
                Ok(Some(Err(error))) => {
                    failures.push(error.message);
                    started.extend(remaining.next());
                    continue;
                }
                Ok(None) => return Err(failures),
                Err(_) => {
                    (check_time, waited_duration) = (Instant::now() + stagger_delay, waited_duration + stagger_delay)
                }
            }
            if waited_duration >= timeout && !self.has_progress_within(DOWNLOAD_SILENCE_TIMEOUT) {
                failures.push(format!("no answer within {timeout:?}"));
                return Err(failures);
            }
            let is_slow = slow_source_time.take_if(|time| *time < check_time).is_some();
            if self.has_progress_within(STAGGER_DELAY) && !is_slow {
                continue;
            }
            self.has_stalled.store(true, Relaxed);
            if self.download_permits.available_permits() == 0 {
                stall_count += 1;
                if is_slow || stall_count >= next_stall_count {
                    next_stall_count *= STALL_GROWTH_FACTOR;
                    self.download_permits.add_permits(1);
                }
            }
            // No source that answers waits for the permit.
            if self.download_permits.available_permits() > 0 {
                let start_count = started.len();
                started.extend(remaining.by_ref().take(start_count));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(1200);
    const CHUNK_INTERVAL: Duration = Duration::from_millis(10);

    /// Races sources whose downloads share one link, and would take the given number of chunks alone. A source without a
    /// number is silent. Returns the index of the winner, the number of downloads and the duration in ms.
    async fn run_race(chunk_counts: &[Option<u32>]) -> (Option<usize>, u32, u128) {
        let (race, download_count, start_time) = (&SourceRace::new(), &AtomicU32::new(0), Instant::now());
        let create_request = |(index, &chunk_count): (usize, &Option<u32>)| async move {
            let wait_for_answer = async || match chunk_count {
                Some(count) => sleep(Duration::from_millis(3)).map(|()| count).await,
                None => std::future::pending().await,
            };
            let _turn = race.acquire_turn(wait_for_answer()).await;
            let chunk_count = wait_for_answer().await;
            download_count.fetch_add(1, Relaxed);
            for _ in 0..chunk_count {
                sleep(CHUNK_INTERVAL * download_count.load(Relaxed)).await;
                race.create_progress_callback()();
            }
            Ok(index)
        };
        let winner = race.run_requests(chunk_counts.iter().enumerate().map(create_request).collect(), TIMEOUT).await;
        (winner.ok(), download_count.load(Relaxed), start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn download_that_makes_progress_is_the_only_one_for_a_second() {
        assert_eq!(run_race(&[Some(80); 2000]).await, (Some(0), 1, 803));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_download_gets_one_competitor_and_outlasts_the_timeout() {
        assert!(matches!(run_race(&[Some(500); 2000]).await, (Some(0), 2, 5000..10_000)));
        assert!(matches!(run_race(&[Some(500), Some(5), Some(5)]).await, (Some(1), 2, ..1200)));
    }

    #[tokio::test(start_paused = true)]
    async fn sources_behind_a_silent_rack_share_one_download() {
        let result = run_race(&[[None; 1000], [Some(30); 1000]].concat()).await;
        assert!(matches!(result, (Some(1000..), 1, ..1200)), "{result:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn sources_that_answer_only_pings_get_few_requests() {
        let (race, request_count) = (&SourceRace::new(), &AtomicU32::new(0));
        let create_request = |_| async move {
            let _turn = race.acquire_turn(async {}).await;
            request_count.fetch_add(1, Relaxed);
            std::future::pending::<Result<(), Error>>().await
        };
        assert!(race.run_requests((0..2000).map(create_request).collect(), TIMEOUT * 4).await.is_err());
        assert_eq!(request_count.load(Relaxed), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_sources_fail_at_the_timeout() {
        assert!(matches!(run_race(&[None; 2000]).await, (None, 0, 1200..1300)));
    }
}
