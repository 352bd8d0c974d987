//! The behaviour that twinlog needs from every store.

use std::{collections::HashSet, time::Duration};

use futures::future::join_all;
use tokio::time::timeout;
use twinlog_consensus::{
    GroupId, NodeId, Pair, Register, RegisterReply, RegisterRequest, RegisterVersion, ReplicaId, StorageId, StoreId,
    Term, VersionedRegister,
};
use twinlog_net::{
    FaultInjector, Network,
    fault::{DirectionFaults, FaultFile, LinkRule},
};
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};
use twinlog_witness::{
    BatchId, Key, Operation, RegisterBatch, TakeoverClaim, TakeoverReading, TakeoverRequest, Witness, WitnessConfig,
};

use crate::{connect, wait_until};

pub const STORE_ID: StoreId = StoreId(0xabc);

pub fn create_register(term: u64) -> Register {
    let create_replica_id = |id| ReplicaId { node_id: NodeId(id), storage_id: StorageId(u64::from(id)) };
    Register {
        term: Term(term),
        ..Register::new_initial(STORE_ID, Pair::new(create_replica_id(1), create_replica_id(2)))
    }
}

pub fn create_cas(expected_version: &RegisterVersion, term: u64) -> RegisterRequest {
    RegisterRequest::CompareAndSwap { expected_version: expected_version.clone(), register: create_register(term) }
}

pub async fn execute_call(witness: &Witness, group_id: GroupId, request: RegisterRequest) -> RegisterReply {
    witness.execute_batch(RegisterBatch { id: BatchId(0), calls: vec![(group_id, request)] }).await.replies.remove(0)
}

pub async fn read_register(witness: &Witness, group_id: GroupId) -> Option<VersionedRegister> {
    witness.read_registers(&[group_id]).await.unwrap().remove(0)
}

/// Creates the register of `group_id` at term 0, and returns its version.
pub async fn initialize_register(witness: &Witness, group_id: GroupId) -> RegisterVersion {
    assert_eq!(witness.create_registers(&[(group_id, create_register(0))]).await.unwrap(), [true]);
    read_register(witness, group_id).await.unwrap().version
}

async fn execute_operation(witness: &Witness, group_id: GroupId, operation: Operation) {
    witness.get_store().execute(vec![(Key::Register(group_id), operation)]).await.unwrap();
}

/// Races both racks for an absent key and for an old claim. Every caller must learn the same winner.
async fn check_takeover_claims(witness: &Witness) {
    let mut previous = TakeoverReading::default();
    for unix_ms in 0..3 {
        assert_eq!(witness.execute_takeover_call(TakeoverRequest::Read).await.as_ref(), Some(&previous));
        let readings = join_all(["a", "b", "a", "b"].map(|rack| {
            let claim = TakeoverClaim { rack: rack.into(), writer: NodeId(1), unix_ms };
            witness.execute_takeover_call(TakeoverRequest::Write { expected_version: previous.version.clone(), claim })
        }))
        .await;
        let stored = witness.execute_takeover_call(TakeoverRequest::Read).await.unwrap();
        assert_eq!(stored.claim.as_ref().map(|claim| claim.unix_ms), Some(unix_ms));
        // On S3, a concurrent write can fail, and the read after a conflict can precede the winner's write.
        let is_consistent = readings.iter().flatten().all(|reading| [&stored, &previous].contains(&reading));
        assert!(is_consistent && readings.contains(&Some(stored.clone())), "{readings:?}");
        previous = stored;
    }
}

/// Runs the suite, and the checks that need further clients.
pub async fn run_suite_on_backend(config: WitnessConfig) {
    let witness = connect(&config);
    run_suite(&witness).await;
    let other_cluster = connect(&WitnessConfig { prefix: "other/cluster".into(), ..config.clone() });
    assert_eq!(other_cluster.get_metadata_summary().await, Ok(None));
    assert_eq!(read_register(&other_cluster, GroupId(0)).await, None);
    check_probe_needs_contact(&config).await;
    check_takeover_claims(&witness).await;
    crate::records::check_record_calls(&witness).await;
}

pub async fn run_suite(witness: &Witness) {
    witness.check_conditional_writes().await.unwrap();
    witness.probe().await.unwrap();
    check_versions_never_repeat(witness, GroupId(0)).await;
    check_race_has_one_winner(witness, GroupId(1)).await;
    check_cas_never_creates(witness, GroupId(2)).await;
    check_invalid_value_is_missing(witness, GroupId(3)).await;
    check_mixed_batch(witness).await;
    check_large_metadata(witness).await;
    check_metadata_race(witness).await;
}

async fn check_versions_never_repeat(witness: &Witness, group_id: GroupId) {
    let mut version = initialize_register(witness, group_id).await;
    let mut versions = HashSet::from([version.clone()]);
    for _ in 0..4 {
        // The contents are the same each time.
        let RegisterReply::Written(new_version) = execute_call(witness, group_id, create_cas(&version, 0)).await else {
            panic!("a compare-and-swap with the current version failed");
        };
        assert!(versions.insert(new_version.clone()));
        let current = VersionedRegister { register: create_register(0), version: new_version.clone() };
        let stale_reply = execute_call(witness, group_id, create_cas(&version, 9)).await;
        assert!(
            [RegisterReply::Conflict, RegisterReply::Value(current.clone())].contains(&stale_reply),
            "{stale_reply:?}"
        );
        assert_eq!(execute_call(witness, group_id, RegisterRequest::Read).await, RegisterReply::Value(current));
        version = new_version;
    }
    assert_eq!(witness.create_registers(&[(group_id, create_register(9))]).await.unwrap(), [false]);
}

async fn check_race_has_one_winner(witness: &Witness, group_id: GroupId) {
    let version = initialize_register(witness, group_id).await;
    let replies = join_all((0..16).map(|term| execute_call(witness, group_id, create_cas(&version, term)))).await;
    let winners: Vec<_> = (0..).zip(&replies).filter(|(_, reply)| matches!(reply, RegisterReply::Written(_))).collect();
    assert_eq!(winners.len(), 1, "{replies:?}");
    assert_eq!(read_register(witness, group_id).await.unwrap().register.term, Term(winners[0].0));
}

async fn check_cas_never_creates(witness: &Witness, group_id: GroupId) {
    let version = initialize_register(witness, group_id).await;
    execute_operation(witness, group_id, Operation::Delete).await;
    let reply = execute_call(witness, group_id, create_cas(&version, 1)).await;
    assert!(matches!(reply, RegisterReply::Missing | RegisterReply::Conflict), "{reply:?}");
    assert_eq!(execute_call(witness, group_id, RegisterRequest::Read).await, RegisterReply::Missing);
    initialize_register(witness, group_id).await;
    let reply = execute_call(witness, group_id, create_cas(&version, 1)).await;
    assert!(!matches!(reply, RegisterReply::Written(_)), "a version of the deleted register matched");
}

async fn check_invalid_value_is_missing(witness: &Witness, group_id: GroupId) {
    execute_operation(witness, group_id, Operation::Create { value: vec![1; 64].into() }).await;
    assert_eq!(execute_call(witness, group_id, RegisterRequest::Read).await, RegisterReply::Missing);
    for term in [4, 5] {
        let reply = execute_call(witness, group_id, RegisterRequest::Create { register: create_register(term) }).await;
        assert_eq!(matches!(reply, RegisterReply::Written(_)), term == 4, "{reply:?}");
    }
    assert_eq!(read_register(witness, group_id).await.unwrap().register.term, Term(4));
}

/// The batch is larger than one etcd transaction.
async fn check_mixed_batch(witness: &Witness) {
    let registers: Vec<_> = (1000..1300).map(|id| (GroupId(id), create_register(u64::from(id)))).collect();
    assert_eq!(witness.create_registers(&registers).await.unwrap(), [true; 300]);
    let group_ids: Vec<_> = (1000..1303).map(GroupId).collect();
    let stored = witness.read_registers(&group_ids).await.unwrap();
    let create_call = |(group_id, stored): (&GroupId, &Option<VersionedRegister>)| match stored {
        Some(stored) if group_id.0 % 3 != 0 => (*group_id, create_cas(&stored.version, 1)),
        _ => (*group_id, RegisterRequest::Read),
    };
    let calls = group_ids.iter().zip(&stored).map(create_call).collect();
    let result = witness.execute_batch(RegisterBatch { id: BatchId(7), calls }).await;
    assert_eq!((result.id, result.replies.len()), (BatchId(7), 303));
    for (group_id, reply) in group_ids.iter().zip(result.replies) {
        match reply {
            RegisterReply::Missing => assert!(group_id.0 >= 1300),
            RegisterReply::Value(value) => {
                assert!(group_id.0 % 3 == 0 && value.register.term.0 == u64::from(group_id.0))
            }
            RegisterReply::Written(_) => assert!(group_id.0 % 3 != 0),
            reply => panic!("group {group_id}: {reply:?}"),
        }
    }
}

pub fn create_metadata(version: u64, node_count: u32) -> ClusterMetadata {
    let create_node =
        |node_id| NodeDescriptor { node_id, rack: format!("{node_id:1000}"), ..NodeDescriptor::default() };
    ClusterMetadata {
        cluster_id: 5,
        format_version: 5,
        store_id: STORE_ID.0,
        version,
        nodes: (0..node_count).map(create_node).collect(),
        ..ClusterMetadata::default()
    }
}

/// The metadata has 3 MB, which is twice what etcd takes in one request.
async fn check_large_metadata(witness: &Witness) {
    assert_eq!(witness.get_metadata().await, Ok(None));
    let first = witness.create_metadata(create_metadata(1, 3000)).await.unwrap().unwrap();
    assert_eq!(witness.create_metadata(create_metadata(1, 1)).await, Ok(None));
    assert!(witness.get_metadata().await.unwrap().unwrap() == first);
    let second = witness.replace_metadata(&first, create_metadata(2, 1)).await.unwrap().unwrap();
    assert_eq!(witness.replace_metadata(&first, create_metadata(3, 1)).await, Ok(None));
    assert_eq!(witness.get_metadata().await, Ok(Some(second)));
    let summary = witness.get_metadata_summary().await.unwrap().unwrap();
    assert_eq!((summary.cluster_id, summary.store_id, summary.version), (5, STORE_ID, 2));
}

/// Each writer adds one node, and reads while the others delete chunks.
async fn check_metadata_race(witness: &Witness) {
    let add_node = async |node_id| {
        loop {
            let stored = witness.get_metadata().await.unwrap().unwrap();
            let mut metadata = stored.metadata.clone();
            metadata.version += 1;
            metadata.nodes.push(NodeDescriptor { node_id, ..NodeDescriptor::default() });
            if witness.replace_metadata(&stored, metadata).await.unwrap().is_some() {
                return;
            }
        }
    };
    join_all((1..=6).map(add_node)).await;
    let metadata = witness.get_metadata().await.unwrap().unwrap().metadata;
    let mut node_ids: Vec<_> = metadata.nodes.iter().map(|node| node.node_id).collect();
    node_ids.sort_unstable();
    assert_eq!((metadata.version, node_ids), (8, (0..=6).collect()));
}

/// A probe must not succeed on the strength of an open connection or of an earlier reply.
async fn check_probe_needs_contact(config: &WitnessConfig) {
    let injector = FaultInjector::from_faults(FaultFile::default());
    let witness = config.connect(&Network::default().with_faults(injector.clone())).unwrap();
    let remotes: Vec<_> =
        config.endpoints.iter().map(|endpoint| endpoint.trim_start_matches("http://").to_owned()).collect();
    let (open, cut) = (DirectionFaults::default(), DirectionFaults { cut: true, ..DirectionFaults::default() });
    for (outbound, inbound) in [(cut, open), (open, cut)] {
        wait_until("a probe succeeds", async || witness.probe().await.is_ok()).await;
        injector.set_faults(FaultFile {
            links: vec![LinkRule { remotes: remotes.clone(), outbound, inbound }],
            ..FaultFile::default()
        });
        assert!(!matches!(timeout(Duration::from_millis(400), witness.probe()).await, Ok(Ok(()))));
        injector.set_faults(FaultFile::default());
    }
}
