//! Finds a store that answers reads and refuses writes, such as etcd above its quota, before a failover does.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};

use crate::{Key, Operation, Outcome, Store, StoreError, Witness, WitnessError, codec::encode_value};

/// etcd keeps overwritten values for at least this long, for its other clients.
const MIN_HISTORY_AGE: Duration = Duration::from_secs(60);
/// The interval at which a compaction is considered, and its timeout.
const COMPACTION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MIN_DURABILITY_CHECK_INTERVAL: Duration = Duration::from_secs(20);
const DURABILITY_CHECK_TIMEOUT: Duration = Duration::from_secs(30);

/// A store that remembers the results of its latest requests.
pub(crate) struct ObservedStore {
    store: Arc<dyn Store>,
    results: Mutex<LatestResults>,
}

#[derive(Default)]
struct LatestResults {
    /// When a conditional write was applied. `None` before the first write, and after one that failed.
    write_time: Option<Instant>,
    /// `None` if the latest request succeeded.
    error: Option<StoreError>,
}

impl ObservedStore {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, results: Mutex::default() }
    }

    fn observe_result(
        &self,
        has_write: bool,
        result: Result<Vec<Outcome>, StoreError>,
    ) -> Result<Vec<Outcome>, StoreError> {
        let mut results = self.lock_results();
        results.error = find_error(&result).cloned();
        if has_write && results.error.is_some() {
            results.write_time = None;
        } else if result.iter().flatten().any(|outcome| matches!(outcome, Outcome::Written(_))) {
            results.write_time = Some(Instant::now());
        }
        result
    }

    fn lock_results(&self) -> MutexGuard<'_, LatestResults> {
        self.results.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn has_write(operations: &[(Key, Operation)]) -> bool {
    operations.iter().any(|(_, operation)| operation.find_written_value().is_some())
}

fn find_error(result: &Result<Vec<Outcome>, StoreError>) -> Option<&StoreError> {
    match result {
        Ok(outcomes) => {
            outcomes.iter().find_map(|outcome| if let Outcome::Unknown(error) = outcome { Some(error) } else { None })
        }
        Err(error) => Some(error),
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default method would hide that of the wrapped store")]
#[async_trait]
impl Store for ObservedStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        self.observe_result(has_write(&operations), self.store.execute(operations).await)
    }

    async fn execute_record_call(
        &self,
        operations: Vec<(Key, Operation)>,
        is_deferrable: bool,
    ) -> Result<(Vec<Outcome>, Duration), StoreError> {
        let has_write = has_write(&operations);
        let result = self.store.execute_record_call(operations, is_deferrable).await;
        let service_time = result.as_ref().map_or(Duration::ZERO, |(_, service_time)| *service_time);
        Ok((self.observe_result(has_write, result.map(|(outcomes, _)| outcomes))?, service_time))
    }

    async fn probe(&self) -> Result<(), StoreError> {
        self.store.probe().await
    }

    fn set_node_count(&self, node_count: usize) {
        self.store.set_node_count(node_count);
    }

    fn get_time(&self) -> Option<std::time::SystemTime> {
        self.store.get_time()
    }

    async fn load_time(&self) {
        self.store.load_time().await
    }

    async fn compact_history(&self, min_age: Duration) -> Result<(), StoreError> {
        self.store.compact_history(min_age).await
    }

    fn find_capacity_problem(&self) -> Option<String> {
        self.store.find_capacity_problem()
    }

    async fn check_prefix(&self) -> Result<(), StoreError> {
        self.store.check_prefix().await
    }

    async fn check_durability(&self) -> Result<(), StoreError> {
        self.store.check_durability().await
    }

    async fn read_term(&self) -> Result<Option<u64>, StoreError> {
        self.store.read_term().await
    }

    async fn check_release(&self) -> Result<(), StoreError> {
        self.store.check_release().await
    }

    async fn refuses_cas_on_absent_key(&self) -> bool {
        self.store.refuses_cas_on_absent_key().await
    }
}

impl Witness {
    /// Returns why the latest completed request failed, or `None` if it succeeded.
    pub fn get_latest_error(&self) -> Option<StoreError> {
        self.get_observed_store().lock_results().error.clone()
    }

    /// Succeeds if the store accepts writes. It writes a key of the node `node_id`, unless the latest write of
    /// this client was applied and is at most `max_age` old.
    pub async fn check_writes(&self, node_id: u32, max_age: Duration) -> Result<(), StoreError> {
        if self.has_written_within(max_age) {
            return Ok(());
        }
        self.replace_value(get_write_check_key(node_id), encode_value(&node_id)).await
    }

    fn has_written_within(&self, max_age: Duration) -> bool {
        self.get_observed_store().lock_results().write_time.is_some_and(|time| time.elapsed() < max_age)
    }

    /// Compacts the store's history for ever, while this client adds to it. A node with wrong settings writes nothing, and so
    /// does not compact another cluster's store.
    pub async fn compact_history_periodically(self) {
        loop {
            sleep(COMPACTION_CHECK_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
            // A store that is above its quota rejects every write.
            if (self.has_written_within(MIN_HISTORY_AGE) || self.find_capacity_problem().is_some())
                && let Ok(Err(error)) =
                    timeout(COMPACTION_CHECK_INTERVAL, self.get_store().compact_history(MIN_HISTORY_AGE)).await
            {
                tracing::warn!(%error, "cannot compact the history of the witness store, which grows until its quota");
            }
        }
    }

    /// Repeats [`Self::check_durability`] for ever, because a member of the store can restart with other settings.
    pub async fn check_durability_periodically(self, count_nodes: impl Fn() -> usize) {
        let mut has_passed = true;
        loop {
            // The cluster makes about one check per second, unless its nodes wait for a corrected store.
            let node_count = if has_passed { count_nodes() } else { 0 };
            let interval = MIN_DURABILITY_CHECK_INTERVAL.max(Duration::from_secs(node_count as u64));
            sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
            let result = timeout(DURABILITY_CHECK_TIMEOUT, self.get_store().check_durability()).await;
            has_passed = match result {
                Ok(Err(StoreError::Refused(_))) => false,
                Ok(Ok(())) => true,
                _ => has_passed,
            };
        }
    }

    /// Reads the key of [`Self::check_writes`] of each of `node_ids`. Every write changes its outcome.
    pub async fn read_write_checks(&self, node_ids: &[u32]) -> Result<Vec<Outcome>, WitnessError> {
        let operations = node_ids.iter().map(|node_id| (get_write_check_key(*node_id), Operation::Read));
        Ok(self.execute_with_retries(operations.collect()).await?)
    }

    /// Writes `value`, unless a concurrent write of `key` is applied first.
    pub(crate) async fn replace_value(&self, key: Key, value: Bytes) -> Result<(), StoreError> {
        let version = self.read_value(key.clone()).await?.map(|stored| stored.version);
        self.execute_with_retries(vec![(key, Operation::new_conditional_write(version, value))]).await.map(drop)
    }
}

fn get_write_check_key(node_id: u32) -> Key {
    Key::Named(format!("write-checks/{node_id}"))
}
