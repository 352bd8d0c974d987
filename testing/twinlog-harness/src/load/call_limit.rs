//! The limit of docs/api.md on the calls that one unary client has in progress.
//!
//! A fixed limit protects a node only from a few clients. This one falls while calls are slow, so the sum over any
//! number of clients stays near what the nodes answer within [`SLOW_ATTEMPT_DURATION`] (journal/front-end.md).

use std::{sync::Mutex, time::Duration};

use tokio::{sync::Semaphore, time::timeout};

use crate::lock_mutex;

const MIN_LIMIT: usize = 4;
const MAX_LIMIT: usize = 128;
const SLOW_ATTEMPT_DURATION: Duration = Duration::from_millis(150);

pub struct CallLimit {
    permits: Semaphore,
    counts: Mutex<Counts>,
}

struct Counts {
    limit: usize,
    /// The permits that are free or in use. It exceeds a lowered `limit` until enough calls have ended.
    permit_count: usize,
}

impl Default for CallLimit {
    fn default() -> Self {
        let counts = Counts { limit: MAX_LIMIT, permit_count: MAX_LIMIT };
        Self { permits: Semaphore::new(MAX_LIMIT), counts: Mutex::new(counts) }
    }
}

impl CallLimit {
    /// Returns false if no permit becomes free within `max_wait`.
    pub async fn acquire_permit(&self, max_wait: Duration) -> bool {
        let Ok(Ok(permit)) = timeout(max_wait, self.permits.acquire()).await else { return false };
        permit.forget();
        true
    }

    pub fn release_permit(&self) {
        self.update_counts(|counts| counts.permit_count -= 1);
    }

    /// A fast attempt raises the limit by one, and a slow one lowers it by one.
    pub fn record_attempt(&self, duration: Duration) {
        self.update_counts(|counts| {
            counts.limit = match duration < SLOW_ATTEMPT_DURATION {
                true => (counts.limit + 1).min(MAX_LIMIT),
                false => (counts.limit - 1).max(MIN_LIMIT),
            };
        });
    }

    fn update_counts(&self, update: impl FnOnce(&mut Counts)) {
        let mut counts = lock_mutex(&self.counts);
        update(&mut counts);
        if counts.permit_count > counts.limit {
            counts.permit_count -= self.permits.forget_permits(counts.permit_count - counts.limit);
        } else {
            self.permits.add_permits(counts.limit - counts.permit_count);
            counts.permit_count = counts.limit;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn limit_falls_with_slow_attempts_and_returns_with_fast_ones() {
        let limit = CallLimit::default();
        let (fast, slow) = (Duration::ZERO, SLOW_ATTEMPT_DURATION);
        for (call_count, duration, expected_limit) in [(28, slow, 100), (500, slow, 4), (6, fast, 10), (500, fast, 128)]
        {
            for _ in 0..call_count {
                assert!(limit.acquire_permit(Duration::from_secs(60)).await);
                limit.record_attempt(duration);
                limit.release_permit();
            }
            assert_eq!(limit.permits.available_permits(), expected_limit);
        }
    }
}
