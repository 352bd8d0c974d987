//! Changes many groups as one call, with one timeout and one outcome.

use std::pin::pin;

use futures::future::{Either, select};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{Client, Error, ErrorCode, Outcome};

/// Keeps the changes of thousands of groups from delaying payments.
const MAX_CONCURRENT_CHANGES: usize = 256;

impl Client {
    /// Calls `change` for each of `items`, with a view of this client that has the rest of its timeout. Returns the
    /// results in any order. The changes are not atomic, so an error is "not applied" only if that holds for all of them.
    pub async fn change_groups<I, T, F: Future<Output = Result<T, Error>>>(
        &self,
        items: Vec<I>,
        change: impl Fn(Client, I) -> F,
    ) -> Result<Vec<T>, Error> {
        let (start_time, permits, item_count) = (Instant::now(), Semaphore::new(MAX_CONCURRENT_CHANGES), items.len());
        // An unavailable group returns its permit early, so that every change starts in the first half of the timeout.
        let permit_duration = self.timeout / 2 / item_count.div_ceil(MAX_CONCURRENT_CHANGES).max(1) as u32;
        let (permits, change) = (&permits, &change);
        let run_change = |item| async move {
            let permit = permits.acquire().await;
            let client = self.with_timeout(self.timeout.saturating_sub(start_time.elapsed()));
            let permit_expiry = {
                let _guard = self.owner.0.runtime.enter();
                tokio::time::sleep(permit_duration)
            };
            match select(Box::pin(change(client, item)), pin!(permit_expiry)).await {
                Either::Left((result, _)) => result,
                Either::Right(((), pending_change)) => {
                    drop(permit);
                    pending_change.await
                }
            }
        };
        combine_results(FuturesUnordered::from_iter(items.into_iter().map(run_change)).collect().await)
    }
}

fn combine_results<T>(results: Vec<Result<T, Error>>) -> Result<Vec<T>, Error> {
    let errors = || results.iter().filter_map(|result| result.as_ref().err());
    let is_transient = |error: &&Error| matches!(error.code(), ErrorCode::DeadlineExceeded | ErrorCode::Overloaded);
    let Some(mut error) = errors().min_by_key(is_transient).cloned() else { return results.into_iter().collect() };
    if errors().filter(|error| error.is_not_applied()).count() < results.len() {
        error.set_outcome(Outcome::Unknown);
    }
    if results.len() > 1 {
        error.message = format!("{} of {} groups have failed: {}", errors().count(), results.len(), error.message);
    }
    Err(error)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unavailable_groups_neither_extend_the_timeout_nor_exclude_others() {
        let (client, start_time) = (Client::with_metadata(Default::default(), Default::default()), Instant::now());
        let change = async |view: Client, index| {
            assert!(view.timeout >= client.timeout / 2, "change {index} has only {:?}", view.timeout);
            tokio::time::sleep(view.timeout).await;
            Err::<(), _>(Error::not_applied(ErrorCode::DeadlineExceeded, ""))
        };
        let error = client.change_groups(Vec::from_iter(0..8 * MAX_CONCURRENT_CHANGES), change).await.unwrap_err();
        assert!(error.is_not_applied());
        assert!(start_time.elapsed() <= client.timeout + Duration::from_millis(10));
    }
}
