//! Gets one large reply from any of many sources.
//!
//! Connections are cheap, so their number doubles until a source answers. A download of the metadata is not: thousands
//! of them share the caller's link, and none ends in time. So a further one starts only when the others have stalled.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::Error;

/// Further sources are tried whenever no data has arrived for this long.
const STAGGER_DELAY: Duration = Duration::from_millis(100);
/// After this long a second download starts although data arrives, because the first source may have a slow link.
const SLOW_SOURCE_DELAY: Duration = Duration::from_secs(1);
/// The race lasts beyond its timeout until no data has arrived for this long.
const DOWNLOAD_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the requests of one race share.
pub struct SourceRace {
    download_permits: Semaphore,
    /// When data of a download last arrived.
    progress_time: Arc<Mutex<Option<Instant>>>,
}

impl SourceRace {
    pub fn new() -> Self {
        Self { download_permits: Semaphore::new(1), progress_time: Arc::default() }
    }

    /// Waits for the turn to download. Only a source that has completed `ping` waits in the queue, because each silent
    /// one would hold the turn for [`STAGGER_DELAY`].
    pub async fn acquire_turn(&self, ping: impl Future) -> SemaphorePermit<'_> {
        if let Ok(permit) = self.download_permits.try_acquire() {
            return permit;
        }
        ping.await;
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
        let stagger_delay = STAGGER_DELAY.min(timeout / 2 / (requests.len().max(1).ilog2() + 1));
        let (start_time, mut remaining, mut failures) = (Instant::now(), requests.into_iter(), Vec::new());
        let mut started = FuturesUnordered::from_iter(remaining.next());
        let (mut check_time, mut slow_source_time) = (start_time + stagger_delay, Some(start_time + SLOW_SOURCE_DELAY));
        loop {
            match timeout_at(check_time, started.next()).await {
                Ok(Some(Ok(output))) => return Ok(output),
                Ok(Some(Err(error))) => {
                    failures.push(error.message);
                    started.extend(remaining.next());
                    continue;
                }
                Ok(None) => return Err(failures),
                Err(_) => check_time = Instant::now() + stagger_delay,
            }
            if start_time.elapsed() >= timeout && !self.has_progress_within(DOWNLOAD_SILENCE_TIMEOUT) {
                failures.push(format!("no answer within {timeout:?}"));
                return Err(failures);
            }
            if self.has_progress_within(STAGGER_DELAY) && slow_source_time.take_if(|time| *time < check_time).is_none()
            {
                continue;
            }
            if self.download_permits.available_permits() == 0 {
                self.download_permits.add_permits(1);
            }
            // Otherwise a waiting source has taken the permit.
            if self.download_permits.available_permits() > 0 {
                let start_count = started.len();
                started.extend(remaining.by_ref().take(start_count));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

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
    async fn silent_sources_fail_at_the_timeout() {
        assert!(matches!(run_race(&[None; 2000]).await, (None, 0, 1200..1300)));
    }
}
