//! Registers on a store whose compare-and-swap creates an absent key.

use async_trait::async_trait;
use tokio::sync::Barrier;
use twinlog_consensus::{
    GroupId, NodeId, RecordKey, RecordRequest, RegisterReply, RegisterRequest, RegisterVersion, ReplicaId, StorageId,
    StoreId, Term,
};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{BatchId, Key, Operation, Outcome, RegisterBatch, Store};

use super::*;
use crate::conformance::{create_cas, create_register, execute_call, initialize_register, read_register};

const GROUP_ID: GroupId = GroupId(0);
const UNREADABLE_GROUP_ID: GroupId = GroupId(1);

#[derive(Clone, Copy, PartialEq)]
enum Delay {
    None,
    Request,
    Reply,
    /// The request, and then that to its chain.
    BothRequests,
}

/// Delays each compare-and-swap of a register or of the metadata head until the test has passed `barrier` twice.
struct CreatingStore {
    inner: MemoryStore,
    delay: Delay,
    barrier: Barrier,
    chain_keys: std::sync::Mutex<Vec<Key>>,
}

impl CreatingStore {
    async fn delete_key(&self, key: Key, deletes_chains: bool) {
        let chain_keys = self.chain_keys.lock().unwrap().clone();
        for key in chain_keys.into_iter().filter(|_| deletes_chains).chain([key]) {
            self.inner.execute(vec![(key, Operation::Delete)]).await.unwrap();
        }
    }

    async fn pause_if(&self, condition: bool) {
        if condition {
            self.barrier.wait().await;
            self.barrier.wait().await;
        }
    }
}

#[async_trait]
impl Store for CreatingStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        if operations == [(Key::Register(UNREADABLE_GROUP_ID), Operation::Read)] {
            return Ok(vec![Outcome::Unknown(StoreError::Unavailable("test".into()))]);
        }
        let [(key, Operation::CompareAndSwap { value, .. })] = &operations[..] else {
            return self.inner.execute(operations).await;
        };
        let is_chain = key.to_string().starts_with("chains/");
        self.chain_keys.lock().unwrap().extend(is_chain.then(|| key.clone()));
        let is_delayed = !is_chain && *key != Key::Named("metadata-uploads".into());
        self.pause_if((is_delayed && self.delay == Delay::Request) || self.delay == Delay::BothRequests).await;
        let mut outcomes = self.inner.execute(operations.clone()).await?;
        if outcomes == [Outcome::Absent] {
            outcomes = self.inner.execute(vec![(key.clone(), Operation::Create { value: value.clone() })]).await?;
        }
        self.pause_if(is_delayed && self.delay == Delay::Reply).await;
        Ok(outcomes)
    }

    async fn probe(&self) -> Result<(), StoreError> {
        Ok(())
    }

    async fn refuses_cas_on_absent_key(&self) -> bool {
        false
    }
}

fn create_store(inner: &MemoryStore, delay: Delay) -> Arc<CreatingStore> {
    Arc::new(CreatingStore { inner: inner.clone(), delay, barrier: Barrier::new(2), chain_keys: Default::default() })
}

/// Returns the reply to a write of term 7 on the condition of `version`, during whose `delay` the `interference` runs.
async fn write_with_delay(
    inner: &MemoryStore,
    version: &RegisterVersion,
    delay: Delay,
    interference: impl Future,
) -> RegisterReply {
    let store = create_store(inner, delay);
    let witness = Witness::new(store.clone());
    let run_interference = async {
        store.barrier.wait().await;
        interference.await;
        store.barrier.wait().await;
    };
    tokio::join!(execute_call(&witness, GROUP_ID, create_cas(version, 7)), run_interference).0
}

async fn write_term(witness: &Witness, term: u64) -> RegisterVersion {
    let version = read_register(witness, GROUP_ID).await.unwrap().version;
    match execute_call(witness, GROUP_ID, create_cas(&version, term)).await {
        RegisterReply::Written(version) => version,
        reply => panic!("the write of term {term} has the reply {reply:?}"),
    }
}

#[tokio::test]
async fn delayed_write_of_a_deleted_register_counts_for_nobody() {
    for (earlier_write_count, later_write_count, deletes_chains) in
        [(0, 1, false), (2, 1, false), (2, 3, false), (0, 1, true), (2, 3, true)]
    {
        let inner = MemoryStore::default();
        let store = create_store(&inner, Delay::None);
        let witness = Witness::new(store.clone());
        let mut version = initialize_register(&witness, GROUP_ID).await;
        for _ in 0..earlier_write_count {
            version = write_term(&witness, 1).await;
        }
        let win_and_delete = async {
            for _ in 0..later_write_count {
                write_term(&witness, 2).await;
            }
            store.delete_key(Key::Register(GROUP_ID), deletes_chains).await;
        };
        assert_eq!(write_with_delay(&inner, &version, Delay::Request, win_and_delete).await, RegisterReply::Unknown);
        assert_eq!(execute_call(&witness, GROUP_ID, RegisterRequest::Read).await, RegisterReply::Missing);
        witness.replace_registers(&[(GROUP_ID, create_register(8))], |previous, _| previous.is_some()).await.unwrap();
        assert_eq!(read_register(&witness, GROUP_ID).await, None);

        let reply = execute_call(&witness, GROUP_ID, RegisterRequest::Create { register: create_register(9) }).await;
        assert!(matches!(reply, RegisterReply::Written(_)), "{reply:?}");
        write_term(&witness, 10).await;
    }
}

#[tokio::test]
async fn write_whose_reply_is_overtaken_leaves_the_register_valid() {
    for is_other_writer_chained in [true, false] {
        let inner = MemoryStore::default();
        let witness = Witness::new(create_store(&inner, Delay::None));
        // It reads and writes like an earlier release.
        let unchained_witness = Witness::new(Arc::new(inner.clone()));
        let version = initialize_register(&witness, GROUP_ID).await;
        let overwrite = async {
            let other_writer = if is_other_writer_chained { &witness } else { &unchained_witness };
            assert_eq!(read_register(other_writer, GROUP_ID).await.unwrap().register.term, Term(7));
            write_term(other_writer, 8).await;
            write_term(&witness, 9).await;
        };
        let reply = write_with_delay(&inner, &version, Delay::Reply, overwrite).await;
        assert!(matches!(reply, RegisterReply::Written(_) | RegisterReply::Unknown), "{reply:?}");
        assert_eq!(read_register(&witness, GROUP_ID).await.unwrap().register.term, Term(9));
    }
}

#[tokio::test]
async fn delayed_edit_of_deleted_metadata_counts_for_nobody() {
    let create_metadata = |version| ClusterMetadata { version, ..ClusterMetadata::default() };
    for deletes_chains in [false, true] {
        let inner = MemoryStore::default();
        let [store, delayed_store] = [Delay::None, Delay::Request].map(|delay| create_store(&inner, delay));
        let (witness, delayed_witness) = (Witness::new(store.clone()), Witness::new(delayed_store.clone()));
        let first = witness.create_metadata(create_metadata(1)).await.unwrap().unwrap();
        let win_and_delete = async {
            delayed_store.barrier.wait().await;
            witness.replace_metadata(&first, create_metadata(2)).await.unwrap().unwrap();
            store.delete_key(Key::Named("metadata".into()), deletes_chains).await;
            delayed_store.barrier.wait().await;
        };
        assert_eq!(
            tokio::join!(delayed_witness.replace_metadata(&first, create_metadata(2)), win_and_delete).0,
            Ok(None)
        );
        assert_eq!(witness.get_metadata().await, Ok(None));
        let rebuilt = witness.create_metadata(create_metadata(3)).await.unwrap().unwrap();
        let edited = witness.replace_metadata(&rebuilt, create_metadata(4)).await.unwrap().unwrap();
        assert_eq!(delayed_witness.get_metadata().await, Ok(Some(edited)));
    }
}

#[tokio::test]
async fn failed_read_of_one_register_fails_no_other_write_of_its_batch() {
    let witness = Witness::new(create_store(&MemoryStore::default(), Delay::None));
    let write = create_cas(&initialize_register(&witness, GROUP_ID).await, 1);
    let calls = vec![(UNREADABLE_GROUP_ID, write.clone()), (GROUP_ID, write)];
    let replies = witness.execute_batch(RegisterBatch { id: BatchId(0), calls }).await.replies;
    assert!(matches!(replies[..], [RegisterReply::Unknown, RegisterReply::Written(_)]), "{replies:?}");
}

#[tokio::test]
async fn edit_whose_reply_is_overtaken_is_reported_as_applied() {
    let create_metadata = |version| ClusterMetadata { version, ..ClusterMetadata::default() };
    let inner = MemoryStore::default();
    let delayed_store = create_store(&inner, Delay::Reply);
    let (witness, delayed_witness) =
        (Witness::new(create_store(&inner, Delay::None)), Witness::new(delayed_store.clone()));
    let first = witness.create_metadata(create_metadata(1)).await.unwrap().unwrap();
    let overwrite = async {
        delayed_store.barrier.wait().await;
        for version in 3..6 {
            let stored = witness.get_metadata().await.unwrap().unwrap();
            witness.replace_metadata(&stored, create_metadata(version)).await.unwrap().unwrap();
        }
        delayed_store.barrier.wait().await;
    };
    assert!(tokio::join!(delayed_witness.replace_metadata(&first, create_metadata(2)), overwrite).0.unwrap().is_some());
}

#[tokio::test]
async fn write_whose_two_keys_are_each_deleted_during_a_delay_counts_for_nobody() {
    let inner = MemoryStore::default();
    let stores = [(); 2].map(|()| create_store(&inner, Delay::BothRequests));
    let version = initialize_register(&Witness::new(create_store(&inner, Delay::None)), GROUP_ID).await;
    let write = async |(store, term): (&Arc<CreatingStore>, u64)| {
        execute_call(&Witness::new(store.clone()), GROUP_ID, create_cas(&version, term)).await
    };
    let delete_keys = async {
        for is_chain in [false, true] {
            join_all(stores.iter().map(|store| store.barrier.wait())).await;
            stores[0].barrier.wait().await;
            // The first writer runs in this task, so its request is applied meanwhile.
            sleep(Duration::from_millis(1)).await;
            stores[0].delete_key(Key::Register(if is_chain { UNREADABLE_GROUP_ID } else { GROUP_ID }), is_chain).await;
            stores[1].barrier.wait().await;
        }
    };
    let (replies, ()) = tokio::join!(join_all(stores.iter().zip([7, 8]).map(write)), delete_keys);
    let written_count = replies.iter().filter(|reply| matches!(reply, RegisterReply::Written(_))).count();
    assert!(written_count <= 1, "both writes count");
}

#[tokio::test]
async fn replaced_write_that_a_reader_has_recorded_does_not_count() {
    let inner = MemoryStore::default();
    let version = initialize_register(&Witness::new(create_store(&inner, Delay::None)), GROUP_ID).await;
    let start_call = async |delay, request| {
        let store = create_store(&inner, delay);
        let witness = Witness::new(store.clone());
        let task = tokio::spawn(async move { execute_call(&witness, GROUP_ID, request).await });
        store.barrier.wait().await;
        (store, task)
    };
    let (late_store, late_write) = start_call(Delay::BothRequests, create_cas(&version, 8)).await;
    let (first_store, first_write) = start_call(Delay::Reply, create_cas(&version, 7)).await;
    let (reader_store, read) = start_call(Delay::BothRequests, RegisterRequest::Read).await;
    late_store.delete_key(Key::Register(GROUP_ID), false).await;
    // The late write replaces the register, and its request to the chain is delayed.
    late_store.pause_if(true).await;
    reader_store.barrier.wait().await;
    read.await.unwrap();
    first_store.barrier.wait().await;
    let first_reply = first_write.await.unwrap();
    late_store.delete_key(Key::Register(UNREADABLE_GROUP_ID), true).await;
    late_store.barrier.wait().await;
    let replies = [first_reply, late_write.await.unwrap()];
    assert!(!matches!(replies, [RegisterReply::Written(_), RegisterReply::Written(_)]), "both writes count");
}

#[tokio::test]
#[should_panic(expected = "expected failure")]
async fn write_whose_deleted_chain_is_restored_by_a_duplicate_request_counts_for_nobody() {
    let inner = MemoryStore::default();
    let store = create_store(&inner, Delay::None);
    let witness = Witness::new(store.clone());
    initialize_register(&witness, GROUP_ID).await;
    let version = write_term(&witness, 1).await;
    let chain_key = store.chain_keys.lock().unwrap()[0].clone();
    let outcome = inner.execute(vec![(chain_key.clone(), Operation::Read)]).await.unwrap().remove(0);
    let Outcome::Found(chain) = outcome else { panic!("the chain has the outcome {outcome:?}") };
    let win_and_delete = async {
        write_term(&witness, 2).await;
        store.delete_key(Key::Register(GROUP_ID), true).await;
        inner.execute(vec![(chain_key, Operation::Create { value: chain.value })]).await.unwrap();
    };
    let reply = write_with_delay(&inner, &version, Delay::Request, win_and_delete).await;
    assert!(!matches!(reply, RegisterReply::Written(_)), "expected failure: both writes count");
}

#[tokio::test]
async fn delayed_announcement_of_a_recovery_does_not_restore_a_revoked_identity() {
    let key =
        RecordKey { store_id: StoreId(7), replica_id: ReplicaId { node_id: NodeId(0), storage_id: StorageId(1) } };
    for (earlier_count, revoker) in [(0, None), (2, None), (0, Some("node")), (2, Some("node")), (2, Some("command"))] {
        let inner = MemoryStore::default();
        let witness = Witness::new(create_store(&inner, Delay::None));
        witness.create_metadata(ClusterMetadata { store_id: 7, ..Default::default() }).await.unwrap();
        for _ in 0..earlier_count {
            witness.announce_recovery(key.store_id).await.unwrap();
        }
        let store = create_store(&inner, Delay::Request);
        let revoke_identity = async {
            store.barrier.wait().await;
            match revoker {
                Some("node") => drop(witness.execute_record_call(key, RecordRequest::RevokeStore).await.unwrap()),
                Some(_) => witness.revoke_identities([key.store_id].into_iter()).await.unwrap(),
                None => {}
            }
            store.barrier.wait().await;
        };
        let announcer = Witness::new(store.clone());
        tokio::join!(announcer.announce_recovery(key.store_id), revoke_identity).0.unwrap();
        let reading = witness.execute_record_call(key, RecordRequest::Read).await.unwrap();
        let results = [reading.identity_version.is_some(), witness.has_identity(key.store_id).await.unwrap()];
        assert_eq!(results, [revoker.is_none(); 2], "{earlier_count} earlier announcements, revoked by {revoker:?}");
    }
}
