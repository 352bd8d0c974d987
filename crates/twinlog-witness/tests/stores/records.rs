//! The calls on a node's record (R17), which every store must support.

use std::{sync::Arc, time::Duration};

use twinlog_consensus::{
    BootId, GroupId, NodeId, NodeRecord, RecordKey, RecordReading, RecordRequest, RecordStamp, RegisterReply,
    RegisterRequest, RegisterVersion, ReplicaId, StorageId,
};
use twinlog_witness::{Backend, BatchId, Key, MemoryStore, Operation, Outcome, RegisterBatch, Witness, WitnessConfig};

use crate::conformance::STORE_ID;

pub fn create_write(expected_version: Option<RegisterVersion>, counter: u64) -> RecordRequest {
    let record = NodeRecord {
        stamp: RecordStamp { counter, nonce: 1 },
        previous_counter: counter - 1,
        boot_id: BootId(2),
        unix_ms: 3,
        is_stopped: false,
        displaced_stamps: Vec::new(),
    };
    RecordRequest::Write { expected_version, record }
}

/// Needs the identity `STORE_ID` and the register of group 0, and deletes that identity.
pub async fn check_record_calls(witness: &Witness) {
    let key = RecordKey { store_id: STORE_ID, replica_id: ReplicaId { node_id: NodeId(4), storage_id: StorageId(5) } };
    let execute_call = async |request| {
        Some(RecordReading { service_time: Duration::ZERO, ..witness.execute_record_call(key, request).await? })
    };
    let initial = execute_call(RecordRequest::Read).await.unwrap();
    assert!(initial.identity_version.is_some() && initial.stored.is_none());

    let first = execute_call(create_write(None, 1)).await.unwrap().stored.unwrap();
    let second = execute_call(create_write(Some(first.version.clone()), 2)).await.unwrap();
    assert_eq!(second.stored.as_ref().unwrap().record.stamp.counter, 2);
    for outdated_version in [None, Some(first.version)] {
        let reading = execute_call(create_write(outdated_version, 3)).await;
        assert!(reading.as_ref().is_none_or(|reading| *reading == second), "{reading:?}");
    }

    let batch = RegisterBatch { id: BatchId(0), calls: vec![(GroupId(0), RegisterRequest::Read)] };
    let (result, reading) = witness.execute_checked_batch(batch, key).await;
    assert!(matches!(result.replies[..], [RegisterReply::Value(_)]), "{result:?}");
    assert_eq!(reading, Some(second));

    witness.announce_recovery(STORE_ID).await.unwrap();
    let identity_version = execute_call(RecordRequest::Read).await.unwrap().identity_version;
    assert!(identity_version.is_some() && identity_version != initial.identity_version);
    assert_eq!(execute_call(RecordRequest::Read).await.unwrap().identity_version, identity_version);
    assert_eq!(execute_call(RecordRequest::RevokeStore).await.unwrap().identity_version, None);
    witness.announce_recovery(STORE_ID).await.unwrap();
    assert_eq!(witness.has_identity(STORE_ID).await, Ok(false));
}

#[tokio::test]
async fn record_of_another_node_counts_as_never_written() {
    let witness = Witness::new(Arc::new(MemoryStore::default()));
    let [key, other_key] = [4, 5].map(|node_id| RecordKey {
        store_id: STORE_ID,
        replica_id: ReplicaId { node_id: NodeId(node_id), storage_id: StorageId(1) },
    });
    witness.execute_record_call(other_key, create_write(None, 9)).await.unwrap();
    let execute_operation = async |node_id: u32, operation| {
        let key = Key::Named(format!("records/{:016x}/{node_id}-{:016x}", STORE_ID.0, 1));
        witness.get_store().execute(vec![(key, operation)]).await.unwrap().remove(0)
    };
    let Outcome::Found(stored) = execute_operation(5, Operation::Read).await else { panic!("node 5 has no record") };
    execute_operation(4, Operation::Create { value: stored.value }).await;
    let reading = witness.execute_record_call(key, RecordRequest::Read).await.unwrap();
    assert_eq!(reading.stored.unwrap().record, NodeRecord::default());
}

#[test]
fn period_follows_the_backend_and_the_node_count() {
    for (backend, node_count, expected_period_ms, expected_spacing_us) in [
        (Backend::Cas, 8, 1000, 80),
        (Backend::Cas, 2000, 2000, 20_000),
        (Backend::Etcd, 600, 3000, 120_000),
        (Backend::S3, 8, 5000, 3200),
        (Backend::S3, 2000, 100_000, 800_000),
    ] {
        let schedule = WitnessConfig { backend, ..WitnessConfig::default() }.get_record_schedule();
        assert_eq!(schedule.get_period(node_count), Duration::from_millis(expected_period_ms));
        assert_eq!(schedule.get_call_spacing(node_count), Duration::from_micros(expected_spacing_us));
    }
}
