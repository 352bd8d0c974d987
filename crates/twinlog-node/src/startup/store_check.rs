//! Keeps a starting node from the registers of a store that has restarted, until another node has attested that store.
//!
//! A store that was restored from a backup can still have this node's last record (R17), if the node was down since that
//! backup or was restored with it. It then lacks what the other nodes have written, which only they can tell.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use rand::seq::IteratorRandom;
use tokio::{
    sync::{SetOnce, watch},
    time::{Instant, sleep, timeout},
};
use twinlog_consensus::{Attestation, ProcessId, RecordKey, RecordRequest, StoreId};
use twinlog_core::Backoff;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{RecordSchedule, StoreError, UNKNOWN_TERM, Witness};

use crate::metadata::read_record_counters;

/// The time between two steps of a node that has not been admitted, or has not recorded that.
const STEP_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(10);
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const WARNING_DELAY: Duration = Duration::from_secs(15);
/// The number of random other nodes whose attestations one step reads.
const SAMPLE_NODE_COUNT: usize = 4;
pub(crate) const STORE_WAIT_REASON: &str = "the witness store has restarted while this node was down or denies its status, \
     and may have been restored from a backup; start another node, or unless it was restored, start this one once with \
     --set witness.trust_restarted_store=true";

pub(crate) struct StoreCheck {
    witness: Witness,
    process_id: ProcessId,
    /// Set once the node may call registers.
    admission: Arc<SetOnce<()>>,
    /// Set while the node waits for the attestation of another.
    is_waiting: Arc<AtomicBool>,
    /// The store identity to which the remaining fields refer.
    store_id: StoreId,
    /// The node's value in the store, once it has been read.
    stored: Option<Attestation>,
    /// The latest term of the store, and a counter of the node's record from no earlier than that term's start.
    baseline: Option<(u64, u64)>,
    /// The counter that the disk had confirmed at the start, until the first step uses it.
    initial_counter: Option<u64>,
    /// The counter of the last record that the shard has confirmed, or 0.
    confirmed_counter: Arc<AtomicU64>,
    /// By node ID, the first counter that this process has read in each other node's record, in a store without a term.
    first_counters: BTreeMap<u32, u64>,
}

impl StoreCheck {
    /// `confirmed_counter` is that of the disk's record under `store_id`.
    pub fn new(
        witness: Witness,
        process_id: ProcessId,
        admission: Arc<SetOnce<()>>,
        is_waiting: Arc<AtomicBool>,
        store_id: StoreId,
        confirmed_counter: u64,
    ) -> Self {
        Self {
            witness,
            process_id,
            admission,
            is_waiting,
            store_id,
            stored: None,
            baseline: None,
            initial_counter: Some(confirmed_counter),
            confirmed_counter: Arc::default(),
            first_counters: BTreeMap::new(),
        }
    }

    /// Returns the value that the event loop keeps current.
    pub fn share_confirmed_counter(&self) -> Arc<AtomicU64> {
        self.confirmed_counter.clone()
    }

    /// Admits the node, and then attests each later term of the store. Ends if the store has no terms.
    pub async fn run_check(mut self, metadata: watch::Receiver<Arc<ClusterMetadata>>, schedule: RecordSchedule) {
        let (start_time, mut warning_time) = (Instant::now(), Instant::now() + WARNING_DELAY);
        let mut backoff = STEP_BACKOFF;
        loop {
            let current = metadata.borrow().clone();
            let had_record = self.has_confirmed_record();
            let is_settled = match timeout(STEP_TIMEOUT, self.run_step(&current)).await {
                Ok(Ok(None)) => return,
                Ok(Ok(Some(is_settled))) => is_settled,
                Ok(Err(_)) | Err(_) => false,
            };
            let is_admitted = self.admission.initialized();
            if !is_admitted && self.stored.is_some() && Instant::now() >= warning_time {
                warning_time = Instant::now() + WARNING_DELAY;
                tracing::error!("{STORE_WAIT_REASON}");
            }
            let is_urgent = !is_admitted || (!is_settled && start_time.elapsed() < WARNING_DELAY);
            backoff.record_failure();
            let delay = if is_urgent { backoff.get_delay() } else { schedule.get_period(current.nodes.len()) };
            // A backup without the node's first attestation admits it, so that must not wait for the back-off.
            if is_urgent && !had_record {
                let _elapsed = timeout(delay, self.wait_for_confirmed_record()).await;
            } else {
                sleep(delay).await;
            }
        }
    }

    fn has_confirmed_record(&self) -> bool {
        self.confirmed_counter.load(Ordering::Acquire) > 0
    }

    async fn wait_for_confirmed_record(&self) {
        while !self.has_confirmed_record() {
            sleep(RECORD_POLL_INTERVAL).await;
        }
    }

    /// Returns whether the stored attestation is current, or `None` if the store has no terms.
    async fn run_step(&mut self, metadata: &ClusterMetadata) -> Result<Option<bool>, StoreError> {
        let Some(term) = self.witness.get_store().read_term().await? else {
            self.admit_node();
            return Ok(None);
        };
        if metadata.store_id != self.store_id.0 {
            (self.store_id, self.stored, self.baseline, self.initial_counter) =
                (StoreId(metadata.store_id), None, None, Some(0));
            self.first_counters.clear();
        }
        // In a later term, a record above this counter can be one that a restore has brought back.
        if let Some(counter) = self.initial_counter.take() {
            self.baseline = Some((term, counter));
        }
        let node_id = self.process_id.replica_id.node_id.0;
        let stored = match self.stored {
            Some(stored) => stored,
            None => *self
                .stored
                .insert(self.witness.read_attestations(self.store_id, &[node_id]).await?.remove(0).unwrap_or_default()),
        };
        let has_store_run = stored.admitted_term == 0 || (stored.admitted_term == term && term != UNKNOWN_TERM);
        if !self.admission.initialized() && (has_store_run || self.is_attested(metadata, term).await?) {
            self.admit_node();
        }
        let is_admitted = self.admission.initialized();
        self.is_waiting.store(!is_admitted, Ordering::Relaxed);
        // An empty disk knows nothing about the store. But if it is the only other node's, no evidence can follow.
        let is_only_peer = metadata.nodes.len() <= 2;
        let can_attest = stored.attested_term != term && (is_only_peer || self.baseline != Some((term, 0)));
        let has_news = can_attest || (stored.admitted_term != term && is_admitted);
        // A confirmed record also shows that this is the node's own store, and that no other process runs as the node.
        if has_news && let Some(has_earlier_record) = self.find_new_record(term).await {
            let attestation = Attestation {
                admitted_term: if is_admitted { term } else { stored.admitted_term },
                attested_term: if has_earlier_record || is_only_peer { term } else { stored.attested_term },
            };
            if attestation != stored {
                self.witness.write_attestation(self.store_id, node_id, attestation).await?;
                self.stored = Some(attestation);
            }
            return Ok(Some(true));
        }
        Ok(Some(!has_news))
    }

    fn admit_node(&self) {
        let _was_admitted = self.admission.set(());
        self.is_waiting.store(false, Ordering::Relaxed);
    }

    async fn is_attested(&mut self, metadata: &ClusterMetadata, term: u64) -> Result<bool, StoreError> {
        let node_ids =
            metadata.nodes.iter().map(|node| node.node_id).filter(|id| *id != self.process_id.replica_id.node_id.0);
        let node_ids = node_ids.choose_multiple(&mut rand::rng(), SAMPLE_NODE_COUNT);
        if term == UNKNOWN_TERM {
            // No stored attestation is known to be recent. But a node writes its record only while the store has its last one.
            let counters =
                read_record_counters(&self.witness, metadata, &node_ids).await.map_err(StoreError::Unavailable)?;
            return Ok(counters
                .into_iter()
                .any(|(node_id, counter)| counter > *self.first_counters.entry(node_id).or_insert(counter)));
        }
        let attestations = self.witness.read_attestations(self.store_id, &node_ids).await?;
        Ok(attestations.iter().flatten().any(|attestation| attestation.attested_term == term))
    }

    /// Succeeds once this process has written its record in `term`, which it does only on a store that has its previous one.
    /// It also succeeds if the store still has the last record of this process, because a full disk ends the writes.
    /// Returns whether it had a previous one.
    async fn find_new_record(&mut self, term: u64) -> Option<bool> {
        let key = RecordKey { store_id: self.store_id, replica_id: self.process_id.replica_id };
        let reading = self.witness.execute_record_call(key, RecordRequest::Read).await?;
        let record = reading.stored.filter(|_| reading.identity_version.is_some())?.record;
        let counter = record.stamp.counter;
        let baseline = self.baseline.filter(|(baseline_term, _)| *baseline_term == term);
        let (_, baseline_counter) = *self.baseline.insert(baseline.unwrap_or((term, counter)));
        let is_rollback_mark = record.previous_counter > counter;
        let is_current = counter > baseline_counter || counter == self.confirmed_counter.load(Ordering::Acquire);
        (record.boot_id == self.process_id.boot_id && is_current && !is_rollback_mark).then_some(baseline_counter > 0)
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::{BootId, NodeId, NodeRecord, RecordStamp, ReplicaId, StorageId};
    use twinlog_proto::v1::NodeDescriptor;
    use twinlog_witness::{DirectoryRecord, MemoryStore};

    use super::*;

    const STORE_ID: StoreId = StoreId(3);

    struct TestCluster {
        store: MemoryStore,
        witness: Witness,
        metadata: ClusterMetadata,
    }

    impl TestCluster {
        /// Returns a cluster whose two nodes have run in term 1 of the store, which is now in term 2.
        async fn create_after_store_restart() -> Self {
            let nodes = (0..2).map(|node_id| NodeDescriptor { node_id, ..Default::default() }).collect();
            let metadata = ClusterMetadata {
                store_id: STORE_ID.0,
                version: 1,
                format_version: 6,
                nodes,
                groups: vec![Default::default()],
                ..Default::default()
            };
            let store = MemoryStore::default();
            let cluster = Self { witness: Witness::new(Arc::new(store.clone())), store, metadata };
            cluster.witness.create_metadata(cluster.metadata.clone()).await.unwrap();
            cluster.store.set_term(1).await;
            for node_id in 0..2 {
                let mut check = cluster.start_node(node_id, 1);
                cluster.write_record(&check, 2, 1).await;
                assert!(cluster.is_admitted(&mut check).await);
            }
            cluster.store.set_term(2).await;
            cluster
        }

        fn start_node(&self, node_id: u32, confirmed_counter: u64) -> StoreCheck {
            let replica_id = ReplicaId { node_id: NodeId(node_id), storage_id: StorageId(1) };
            let process_id = ProcessId { replica_id, boot_id: BootId(rand::random()) };
            StoreCheck::new(
                self.witness.clone(),
                process_id,
                Arc::default(),
                Arc::default(),
                STORE_ID,
                confirmed_counter,
            )
        }

        async fn write_record(&self, check: &StoreCheck, counter: u64, previous_counter: u64) {
            let ProcessId { replica_id, boot_id } = check.process_id;
            let key = RecordKey { store_id: STORE_ID, replica_id };
            let stored = self.witness.execute_record_call(key, RecordRequest::Read).await.unwrap().stored;
            let record = NodeRecord {
                stamp: RecordStamp { counter, nonce: 0 },
                previous_counter,
                boot_id,
                ..Default::default()
            };
            let request = RecordRequest::Write { expected_version: stored.map(|stored| stored.version), record };
            self.witness.execute_record_call(key, request).await.unwrap();
        }

        async fn is_admitted(&self, check: &mut StoreCheck) -> bool {
            check.run_step(&self.metadata).await.unwrap();
            assert_ne!(check.is_waiting.load(Ordering::Relaxed), check.admission.initialized());
            check.admission.initialized()
        }
    }

    #[tokio::test]
    async fn nodes_that_start_on_a_restarted_store_wait_for_each_other() {
        let cluster = TestCluster::create_after_store_restart().await;
        let mut first = cluster.start_node(0, 2);
        cluster.write_record(&first, 3, 2).await;
        assert!(!cluster.is_admitted(&mut first).await);
        let mut first = cluster.start_node(0, 3);
        cluster.write_record(&first, 4, 3).await;
        assert!(!cluster.is_admitted(&mut first).await, "the node's own attestation has admitted it");

        let mut second = cluster.start_node(1, 2);
        assert!(cluster.is_admitted(&mut second).await);
        assert!(!cluster.is_admitted(&mut first).await, "node 1 has not checked its record yet");
        cluster.write_record(&second, 3, 2).await;
        assert!(cluster.is_admitted(&mut second).await && cluster.is_admitted(&mut first).await);
    }

    #[tokio::test]
    async fn node_that_finds_a_rollback_attests_nothing_and_an_empty_disk_only_without_a_third_node() {
        for (node_count, confirmed_counter, counter, previous_counter, is_expected) in
            [(3, 0, 1, 0, false), (2, 0, 1, 0, true), (2, 9, 2, 9, false)]
        {
            let mut cluster = TestCluster::create_after_store_restart().await;
            cluster.metadata.nodes.resize(node_count, NodeDescriptor { node_id: 2, ..Default::default() });
            let mut second = cluster.start_node(1, confirmed_counter);
            cluster.write_record(&second, counter, previous_counter).await;
            cluster.is_admitted(&mut second).await;
            assert_eq!(
                cluster.is_admitted(&mut cluster.start_node(0, 2)).await,
                is_expected,
                "{node_count}, {counter}"
            );
        }
    }

    #[tokio::test]
    async fn node_that_starts_on_a_store_without_a_term_waits_for_a_new_record_of_another() {
        let cluster = TestCluster::create_after_store_restart().await;
        cluster.store.set_term(UNKNOWN_TERM).await;
        let directory = DirectoryRecord {
            storage_id: StorageId(1),
            configured_path: String::new(),
            path_in_file_system: String::new(),
            file_system_id: String::new(),
        };
        cluster.witness.write_directory_record(1, &directory).await.unwrap();
        let mut second = cluster.start_node(1, 2);
        for counter in [3, 4] {
            let mut first = cluster.start_node(0, counter - 1);
            cluster.write_record(&first, counter, counter - 1).await;
            for _ in 0..2 {
                assert!(!cluster.is_admitted(&mut first).await, "counter {counter}");
            }
            cluster.write_record(&second, counter, counter - 1).await;
            cluster.is_admitted(&mut second).await;
            assert!(cluster.is_admitted(&mut first).await, "counter {counter}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn first_attestation_follows_a_late_first_record_at_once() {
        for delay_ms in [2000, 2500] {
            let cluster = TestCluster::create_after_store_restart().await;
            let (check, mut writer) = (cluster.start_node(2, 0), cluster.start_node(2, 0));
            writer.process_id = check.process_id;
            let (confirmed_counter, (_sender, metadata)) =
                (check.share_confirmed_counter(), watch::channel(Arc::new(cluster.metadata.clone())));
            tokio::spawn(check.run_check(metadata, RecordSchedule::default()));
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.write_record(&writer, 1, 0).await;
            confirmed_counter.store(1, Ordering::Release);
            sleep(Duration::from_millis(50)).await;
            let attestation = cluster.witness.read_attestations(STORE_ID, &[2]).await.unwrap()[0];
            assert_eq!(attestation.unwrap_or_default().admitted_term, 2, "delay_ms {delay_ms}");
        }
    }

    #[tokio::test]
    async fn node_without_further_writes_attests_only_a_store_with_its_last_record() {
        for (confirmed_counter, expected) in [(3, true), (4, false), (0, false)] {
            let cluster = TestCluster::create_after_store_restart().await;
            cluster.store.set_term(1).await;
            let mut check = cluster.start_node(1, 2);
            cluster.write_record(&check, 3, 2).await;
            assert!(cluster.is_admitted(&mut check).await);
            check.share_confirmed_counter().store(confirmed_counter, Ordering::Release);
            cluster.store.set_term(2).await;
            cluster.is_admitted(&mut check).await;
            assert_eq!(cluster.is_admitted(&mut cluster.start_node(0, 2)).await, expected, "{confirmed_counter}");
        }
    }

    #[tokio::test]
    async fn node_that_has_run_through_a_restart_of_the_store_restarts_alone() {
        let cluster = TestCluster::create_after_store_restart().await;
        cluster.store.set_term(1).await;
        let mut check = cluster.start_node(0, 2);
        for (term, counter) in [(1, 3), (2, 4), (2, 5)] {
            cluster.store.set_term(term).await;
            cluster.write_record(&check, counter, counter - 1).await;
            assert!(cluster.is_admitted(&mut check).await);
        }
        assert!(cluster.is_admitted(&mut cluster.start_node(0, 5)).await);
    }
}
