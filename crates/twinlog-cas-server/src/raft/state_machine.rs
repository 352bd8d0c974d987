//! The applied state. It lives in memory, and a start rebuilds it from the snapshot and the log.

use std::{
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
};
use prost::Message;
use twinlog_proto::v1::{WitnessOperation, WitnessOperations, WitnessOutcomes, witness_operation};

use super::{
    database::{Change, Database, Field},
    lock,
};
use crate::{
    format::{decode, encode},
    key_value::KeyValueMap,
    raft_types::{Entry, LeaderId, LogId, Snapshot, SnapshotMeta, StoredMembership, TypeConfig},
};

/// Exists once each process may use the newest storage format. Keys of clients have a `/`.
const FINALIZATION_KEY: &str = "storage-format-2";
/// What an entry costs beyond its size: one block of the WAL.
const ENTRY_OVERHEAD_BYTES: usize = 4096;
/// A snapshot follows once the later entries have cost this many bytes plus a multiple of the store's size.
const MIN_SNAPSHOT_INTERVAL_BYTES: usize = 8 << 20;
const SNAPSHOT_INTERVAL_FACTOR: usize = 8;
/// Bounds the memory of the log.
const MAX_SNAPSHOT_INTERVAL_BYTES: usize = 128 << 20;

/// Clones share their contents.
#[derive(Clone)]
pub struct StateMachine {
    database: Database,
    applied: Arc<Mutex<AppliedState>>,
    /// Locked during a write, so that a snapshot that is being built cannot replace a newer one.
    snapshot: Arc<tokio::sync::Mutex<Option<Snapshot>>>,
}

#[derive(Default)]
struct AppliedState {
    last_log_id: Option<LogId>,
    membership: StoredMembership,
    map: KeyValueMap,
    /// The cost of the entries after the last snapshot.
    log_bytes: usize,
}

impl AppliedState {
    fn from_snapshot(Snapshot { meta, snapshot: data }: &Snapshot) -> io::Result<Self> {
        Ok(Self {
            last_log_id: meta.last_log_id,
            membership: meta.last_membership.clone(),
            map: decode(data)?,
            log_bytes: 0,
        })
    }

    fn apply_entry(&mut self, entry: Entry) -> io::Result<WitnessOutcomes> {
        self.log_bytes += ENTRY_OVERHEAD_BYTES;
        self.last_log_id = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Normal(command) => {
                self.log_bytes += command.0.len();
                let request = WitnessOperations::decode(command.0).map_err(io::Error::other)?;
                return Ok(self.map.apply_request(request));
            }
            EntryPayload::Membership(membership) => {
                self.membership = StoredMembership::new(self.last_log_id, membership)
            }
            EntryPayload::Blank => {}
        }
        Ok(WitnessOutcomes::default())
    }
}

impl StateMachine {
    pub(super) fn new(database: Database, snapshot: Option<Snapshot>) -> io::Result<Self> {
        let applied = snapshot.as_ref().map(AppliedState::from_snapshot).transpose()?.unwrap_or_default();
        Ok(Self { database, applied: Arc::new(Mutex::new(applied)), snapshot: Arc::new(snapshot.into()) })
    }

    /// Answers a request that contains only reads from the applied state.
    pub fn read_values(&self, request: WitnessOperations) -> WitnessOutcomes {
        debug_assert!(crate::key_value::is_read_only(&request));
        lock(&self.applied).map.apply_request(request)
    }

    /// Does the same, unless the last applied entry is not one of `leader_id`.
    pub fn read_values_of_leader(&self, leader_id: LeaderId, request: WitnessOperations) -> Option<WitnessOutcomes> {
        debug_assert!(crate::key_value::is_read_only(&request));
        let mut applied = lock(&self.applied);
        (*applied.last_log_id?.committed_leader_id() == leader_id).then(|| applied.map.apply_request(request))
    }

    /// Returns the operation that lets all processes switch their storage format, unless it has been applied.
    pub fn find_finalizing_operation(&self) -> Option<WitnessOperation> {
        (!lock(&self.applied).map.get_values().contains_key(FINALIZATION_KEY)).then(|| WitnessOperation {
            kind: witness_operation::Kind::Create.into(),
            key: FINALIZATION_KEY.into(),
            ..WitnessOperation::default()
        })
    }

    /// The interval differs by `process_index`, so that two processes rarely write a snapshot at once.
    pub fn is_snapshot_due(&self, process_index: u64) -> bool {
        let applied = lock(&self.applied);
        let interval_bytes = MIN_SNAPSHOT_INTERVAL_BYTES + SNAPSHOT_INTERVAL_FACTOR * applied.map.get_stored_bytes();
        applied.log_bytes >= interval_bytes.min(MAX_SNAPSHOT_INTERVAL_BYTES) / 10 * (10 + process_index as usize)
    }

    async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        let mut current = self.snapshot.lock().await;
        if current.as_ref().is_none_or(|current| current.meta.last_log_id <= snapshot.meta.last_log_id) {
            self.database.write(vec![Change::set_field(Field::Snapshot, &snapshot)?]).await?;
            *current = Some(snapshot);
        }
        Ok(())
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateMachine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (meta, data) = {
            let mut applied = lock(&self.applied);
            applied.log_bytes = 0;
            (
                SnapshotMeta { last_log_id: applied.last_log_id, last_membership: applied.membership.clone() },
                encode(&applied.map)?,
            )
        };
        let snapshot = Snapshot { meta, snapshot: data };
        self.save_snapshot(snapshot.clone()).await?;
        Ok(snapshot)
    }
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = lock(&self.applied);
        Ok((applied.last_log_id, applied.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let response = lock(&self.applied).apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(response);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot: data };
        let applied = AppliedState::from_snapshot(&snapshot)?;
        self.save_snapshot(snapshot).await?;
        *lock(&self.applied) = applied;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshot.lock().await.clone())
    }
}
