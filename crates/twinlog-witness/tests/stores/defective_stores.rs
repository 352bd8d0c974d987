//! The typed layer on stores that lose replies or ignore conditions.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering},
};

use async_trait::async_trait;
use twinlog_consensus::{GroupId, RegisterReply, RegisterRequest, StoreId, Term};
use twinlog_witness::{Key, MemoryStore, Operation, Outcome, Store, StoreError, Witness, WitnessError};

use crate::conformance::{
    create_cas, create_metadata, create_register, execute_call, initialize_register, read_register,
};

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    /// Every other request is applied, and then fails.
    LosesReplies,
    /// Every third request reports a conflict for each write, like status 409 of S3.
    ReportsFalseConflicts,
    /// Each later write of the metadata head is applied and returns the value that the first one replaced, like a lost reply and
    /// then a cached one.
    ReturnsCachedValue,
    /// A create of a chunk finds other bytes, as after a corrupt request whose reply was lost.
    CorruptsChunks,
    /// Reports a capacity problem, as etcd does above its quota.
    IsAboveQuota,
    IgnoresVersions,
    OverwritesOnCreate,
    /// Checks the condition and writes in two steps.
    IsNotAtomic,
    /// A compare-and-swap creates an absent key.
    CreatesAbsentKeys {
        is_detected: bool,
    },
}

struct DefectiveStore {
    inner: MemoryStore,
    defect: Defect,
    request_count: AtomicUsize,
    cached_outcome: OnceLock<Outcome>,
}

fn create_witness(inner: &MemoryStore, defect: Defect) -> Witness {
    Witness::new(Arc::new(DefectiveStore {
        inner: inner.clone(),
        defect,
        request_count: AtomicUsize::new(0),
        cached_outcome: OnceLock::new(),
    }))
}

impl DefectiveStore {
    async fn execute_correctly(&self, key: &Key, operation: Operation) -> Outcome {
        self.inner.execute(vec![(key.clone(), operation)]).await.unwrap().remove(0)
    }

    async fn execute_operation(&self, key: Key, operation: Operation) -> Outcome {
        let current = self.execute_correctly(&key, Operation::Read).await;
        let value = match (self.defect, operation, current) {
            (Defect::IgnoresVersions, Operation::CompareAndSwap { value, .. }, _)
            | (Defect::OverwritesOnCreate, Operation::Create { value }, _)
            | (Defect::CreatesAbsentKeys { .. }, Operation::CompareAndSwap { value, .. }, Outcome::Absent) => value,
            (Defect::IsNotAtomic, Operation::CompareAndSwap { expected_version, value }, Outcome::Found(stored))
                if stored.version == expected_version =>
            {
                tokio::task::yield_now().await;
                value
            }
            (Defect::ReturnsCachedValue, operation @ Operation::CompareAndSwap { .. }, previous)
                if key.to_string() == "metadata" =>
            {
                let outcome = self.execute_correctly(&key, operation).await;
                let cached_outcome = self.cached_outcome.get_or_init(|| previous.clone());
                return if *cached_outcome == previous { outcome } else { cached_outcome.clone() };
            }
            (Defect::CorruptsChunks, operation @ Operation::Create { .. }, _) if key.to_string().contains("chunks") => {
                self.execute_correctly(&key, Operation::Create { value: "corrupt".into() }).await;
                return self.execute_correctly(&key, operation).await;
            }
            (_, operation, _) => return self.execute_correctly(&key, operation).await,
        };
        self.execute_correctly(&key, Operation::Delete).await;
        self.execute_correctly(&key, Operation::Create { value }).await
    }
}

#[async_trait]
impl Store for DefectiveStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        let request_index = self.request_count.fetch_add(1, Ordering::Relaxed);
        let mut outcomes = Vec::new();
        for (key, operation) in operations {
            let is_write = matches!(operation, Operation::Create { .. } | Operation::CompareAndSwap { .. });
            let is_refused =
                self.defect == Defect::ReportsFalseConflicts && request_index.is_multiple_of(3) && is_write;
            outcomes.push(if is_refused { Outcome::Conflict } else { self.execute_operation(key, operation).await });
        }
        if self.defect == Defect::LosesReplies && request_index.is_multiple_of(2) {
            return Err(StoreError::Unavailable("the reply was lost".into()));
        }
        Ok(outcomes)
    }

    async fn probe(&self) -> Result<(), StoreError> {
        self.inner.probe().await
    }

    async fn compact_history(&self, _min_age: std::time::Duration) -> Result<(), StoreError> {
        self.execute_correctly(&Key::Named("compacted".into()), Operation::Create { value: "".into() }).await;
        Ok(())
    }

    fn find_capacity_problem(&self) -> Option<String> {
        (self.defect == Defect::IsAboveQuota).then(|| "the store is above its quota".into())
    }

    async fn refuses_cas_on_absent_key(&self) -> bool {
        self.defect != Defect::CreatesAbsentKeys { is_detected: true }
    }
}

#[tokio::test]
async fn race_check_refuses_each_ignored_condition() {
    for (defect, expected_reason) in [
        (Defect::IgnoresVersions, "8 of 8 writes with the same condition"),
        (Defect::OverwritesOnCreate, "8 of 8 writes with the same condition"),
        (Defect::IsNotAtomic, "8 of 8 writes with the same condition"),
        (Defect::CreatesAbsentKeys { is_detected: false }, "created an absent key"),
    ] {
        match create_witness(&MemoryStore::default(), defect).check_conditional_writes().await {
            Err(WitnessError::ConditionIgnored(reason)) => assert!(reason.contains(expected_reason), "{reason}"),
            result => panic!("expected {expected_reason:?}, got {result:?}"),
        }
    }
}

#[tokio::test]
async fn retried_writes_recognize_their_own_bytes() {
    for defect in [Defect::LosesReplies, Defect::ReportsFalseConflicts] {
        let witness = create_witness(&MemoryStore::default(), defect);
        initialize_register(&witness, GroupId(0)).await;
        let first = witness.create_metadata(create_metadata(1, 1)).await.unwrap().unwrap();
        let second = witness.replace_metadata(&first, create_metadata(2, 1)).await.unwrap().unwrap();
        assert_eq!(witness.get_metadata().await, Ok(Some(second)));
    }
}

#[tokio::test]
async fn cached_head_does_not_delete_the_chunks_of_the_stored_one() {
    let witness = create_witness(&MemoryStore::default(), Defect::ReturnsCachedValue);
    let first = witness.create_metadata(create_metadata(1, 1)).await.unwrap().unwrap();
    let second = witness.replace_metadata(&first, create_metadata(2, 1)).await.unwrap().unwrap();
    assert_eq!(witness.replace_metadata(&second, create_metadata(3, 1)).await, Ok(None));
    assert_eq!(witness.get_metadata().await.unwrap().unwrap().metadata, create_metadata(3, 1));
}

#[tokio::test]
async fn batch_with_a_lost_reply_is_unknown_and_is_not_resent() {
    let store = MemoryStore::default();
    let reliable_witness = Witness::new(Arc::new(store.clone()));
    let version = initialize_register(&reliable_witness, GroupId(0)).await;
    let reply = execute_call(&create_witness(&store, Defect::LosesReplies), GroupId(0), create_cas(&version, 3)).await;
    assert_eq!(reply, RegisterReply::Unknown);
    assert_eq!(read_register(&reliable_witness, GroupId(0)).await.unwrap().register.term, Term(3));
}

#[tokio::test]
async fn stale_writers_gain_nothing_from_an_emptied_store_that_creates_absent_keys() {
    let store = MemoryStore::default();
    let witness = create_witness(&store, Defect::CreatesAbsentKeys { is_detected: true });
    let group_id = GroupId(0);
    let version = initialize_register(&witness, group_id).await;
    let stored = witness.create_metadata(create_metadata(1, 1)).await.unwrap().unwrap();
    store.clear().await;
    assert_eq!(execute_call(&witness, group_id, create_cas(&version, 1)).await, RegisterReply::Missing);
    assert_eq!(execute_call(&witness, group_id, RegisterRequest::Read).await, RegisterReply::Missing);
    assert_eq!(witness.replace_metadata(&stored, create_metadata(2, 1)).await, Ok(None));
    assert_eq!(witness.get_metadata_summary().await, Ok(None));

    // A rebuild under a new identity replaces the values that the stale writers left.
    let (mut metadata, mut register) = (create_metadata(3, 1), create_register(2));
    (metadata.store_id, register.store_id) = (99, StoreId(99));
    assert!(witness.create_metadata(metadata).await.unwrap().is_some());
    let reply = execute_call(&witness, group_id, RegisterRequest::Create { register: register.clone() }).await;
    assert!(matches!(reply, RegisterReply::Written(_)), "{reply:?}");
    assert_eq!(read_register(&witness, group_id).await.unwrap().register, register);
}

#[tokio::test]
async fn edit_with_a_corrupt_chunk_leaves_the_metadata_unchanged() {
    let inner = MemoryStore::default();
    let stored = Witness::new(Arc::new(inner.clone())).create_metadata(Default::default()).await.unwrap().unwrap();
    let witness = create_witness(&inner, Defect::CorruptsChunks);
    let metadata = twinlog_proto::v1::ClusterMetadata { version: 1, ..Default::default() };
    let error = witness.replace_metadata(&stored, metadata).await.unwrap_err();
    assert!(error.to_string().contains("the metadata is unchanged"), "{error}");
    assert_eq!(witness.get_metadata().await, Ok(Some(stored)));
}

#[tokio::test(start_paused = true)]
async fn history_is_compacted_while_the_quota_rejects_writes() {
    let witness = create_witness(&MemoryStore::default(), Defect::IsAboveQuota);
    tokio::spawn(witness.clone().compact_history_periodically());
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    let outcomes = witness.get_store().execute(vec![(Key::Named("compacted".into()), Operation::Read)]).await;
    assert_ne!(outcomes.unwrap(), [Outcome::Absent]);
}

#[tokio::test(start_paused = true)]
async fn history_is_compacted_only_while_writes_succeed() {
    let witness = create_witness(&MemoryStore::default(), Defect::CorruptsChunks);
    tokio::spawn(witness.clone().compact_history_periodically());
    for has_written in [false, true] {
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        let outcomes = witness.get_store().execute(vec![(Key::Named("compacted".into()), Operation::Read)]).await;
        assert_eq!(outcomes.unwrap() != [Outcome::Absent], has_written);
        witness.check_writes(0, std::time::Duration::ZERO).await.unwrap();
    }
}
