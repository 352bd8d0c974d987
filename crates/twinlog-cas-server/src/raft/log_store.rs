//! The Raft log and vote: read from memory, and written through to the database.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
    sync::{Arc, Mutex, OnceLock},
};

use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};

use super::{
    database::{Change, Database, DatabaseFile, Field},
    lock,
    state_machine::StateMachine,
};
use crate::{
    PROCESS_COUNT, ServerConfig,
    admission::{Admission, DirectoryState, compute_state_id},
    format::encode,
    key_value::MAX_REQUEST_BYTES,
    marker::{AttestationNonce, RestartMarker},
    raft_types::{Entry, LeaderId, LogId, LogPosition, Membership, TypeConfig, Vote},
};

/// Clones share their contents.
#[derive(Clone)]
pub struct LogStore {
    database: Database,
    state: Arc<Mutex<State>>,
    /// Held while entries are in `state` but not yet queued for the database.
    append_lock: Arc<tokio::sync::Mutex<()>>,
    service_id: Arc<OnceLock<u64>>,
    pub attestation_nonce: Arc<AttestationNonce>,
    /// See [`RestartMarker::has_last_write`].
    pub has_current_marker: bool,
}

struct State {
    entries: BTreeMap<u64, Entry>,
    last_purged: Option<LogId>,
    vote: Option<Vote>,
    /// What the log must reach before this process campaigns.
    required_log_id: Option<LogId>,
    /// Set while an append waits for the queue of the database. Raft sends its entries only afterwards.
    position_before_append: Option<LogPosition>,
}

impl LogStore {
    /// Opens the data directory, and returns the log and the state machine that it holds.
    pub fn open(config: &ServerConfig) -> io::Result<(Self, StateMachine, DirectoryState)> {
        let (file, entries) = DatabaseFile::open(&config.data_directory, config.index as u64)?;
        let state = State {
            last_purged: file.get_field(Field::LastPurged)?,
            vote: file.get_field(Field::Vote)?,
            required_log_id: file.get_field(Field::RequiredLogId)?,
            position_before_append: None,
            entries,
        };
        let snapshot = file.get_field(Field::Snapshot)?;
        let service_id = Arc::new(file.get_field::<u64>(Field::ServiceId)?.map_or_else(OnceLock::new, OnceLock::from));
        let version = file.get_field(Field::DirectoryVersion)?;
        let (marker, marked_state) = RestartMarker::open(config, version, service_id.clone());
        let has_current_marker = marker.has_last_write;
        let database = file.start_writer(marker)?;
        let state_machine = StateMachine::new(database.clone(), snapshot)?;
        let log_store = Self {
            database,
            state: Arc::new(Mutex::new(state)),
            append_lock: Arc::default(),
            service_id,
            has_current_marker,
            attestation_nonce: Arc::new(AttestationNonce::new(config)),
        };
        let directory = if log_store.get_position().is_empty() { DirectoryState::Empty } else { marked_state };
        Ok((log_store, state_machine, directory))
    }

    /// Returns the vote and the end of the log, which may not be durable yet.
    pub fn get_position(&self) -> LogPosition {
        let state = lock(&self.state);
        let last_log_id = state.entries.last_key_value().map(|(_, entry)| entry.log_id).or(state.last_purged);
        LogPosition { vote: state.vote, last_log_id }
    }

    /// Returns the position at the time of the call, once its log is durable.
    pub async fn get_durable_position(&self) -> io::Result<LogPosition> {
        let position = {
            let _no_append = self.append_lock.lock().await;
            self.get_position()
        };
        self.database.write(Vec::new()).await?;
        Ok(position)
    }

    /// Returns a position that covers everything that this process has sent or confirmed to another.
    pub fn get_submitted_position(&self) -> LogPosition {
        let position = self.get_position();
        lock(&self.state).position_before_append.unwrap_or(position)
    }

    pub fn get_required_log_id(&self) -> Option<LogId> {
        lock(&self.state).required_log_id
    }

    /// Returns the ID with which an operator attests that the log has lost nothing, if it is below the required one. It
    /// differs from the ID that only replaces the restart marker.
    pub fn find_waiting_state_id(&self) -> Option<String> {
        let (position, required_log_id) = (self.get_position(), self.get_required_log_id()?);
        let state_id = compute_state_id(self.get_service_id(), position);
        (position.last_log_id? < required_log_id)
            .then(|| format!("{}-{}", self.attestation_nonce.append_to(&state_id), required_log_id.index))
    }

    /// The admission then replaces the stored value.
    pub fn clear_required_log_id(&self) {
        lock(&self.state).required_log_id = None;
    }

    pub fn get_service_id(&self) -> Option<u64> {
        self.service_id.get().copied()
    }

    /// Stores `service_id`, unless the directory has one.
    pub async fn save_service_id(&self, service_id: u64) -> io::Result<()> {
        self.database.write(vec![self.set_service_id(service_id)?]).await
    }

    fn set_service_id(&self, service_id: u64) -> io::Result<Change> {
        Change::set_field(Field::ServiceId, self.service_id.get_or_init(|| service_id))
    }

    /// Adopts `admission` in one atomic write, so that an interrupted start leaves the directory as it was.
    pub async fn save_admission(&self, admission: &Admission) -> io::Result<()> {
        let _append = self.append_lock.lock().await;
        let position = self.get_position();
        let leader_id = admission.highest_leader_id.unwrap_or(FIRST_LOG_ID.leader_id);
        let vote = match position.vote {
            Some(vote) if vote.leader_id >= leader_id => vote,
            _ => Vote { leader_id, committed: false },
        };
        let mut changes = vec![Change::set_field(Field::Vote, &vote)?];
        if let Some(service_id) = admission.service_id {
            changes.push(self.set_service_id(service_id)?);
        }
        if let Some(log_id) = admission.required_log_id {
            changes.push(Change::set_field(Field::RequiredLogId, &log_id)?);
            lock(&self.state).required_log_id = Some(log_id);
        }
        if admission.is_new_service && position.last_log_id.is_none() {
            let entry = create_first_entry();
            changes.push(Change::PutEntry(0, encode(&entry)?));
            lock(&self.state).entries.insert(0, entry);
        }
        lock(&self.state).vote = Some(vote);
        self.database.write(changes).await
    }

    /// See [`Database::enable_wal`].
    pub async fn enable_wal(&self) -> io::Result<()> {
        self.database.enable_wal().await
    }

    /// Finishes the queued writes and releases the database.
    pub async fn close(&self) {
        self.database.close().await;
    }
}

const FIRST_LOG_ID: LogId = LogId { leader_id: LeaderId { term: 0, node_id: 0 }, index: 0 };

/// Every process of a new service writes this entry itself, so a first start depends on none in particular.
fn create_first_entry() -> Entry {
    let indexes = 0..PROCESS_COUNT as u64;
    let membership = Membership::new_with_defaults(vec![indexes.clone().collect()], indexes);
    Entry { log_id: FIRST_LOG_ID, payload: EntryPayload::Membership(membership) }
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let state = lock(&self.state);
        // `BTreeMap::range` panics on a range whose start is above its end.
        let entries = state.entries.range((range.start_bound(), Bound::Unbounded));
        Ok(entries.take_while(|(index, _)| range.contains(*index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(lock(&self.state).vote)
    }

    /// Limits the size of one replication message.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut total_bytes = 0;
        entries.retain(|entry| {
            let is_within_limit = total_bytes < MAX_REQUEST_BYTES;
            if let EntryPayload::Normal(command) = &entry.payload {
                total_bytes += command.0.len();
            }
            is_within_limit
        });
        Ok(entries)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let last_log_id = self.get_position().last_log_id;
        Ok(LogState { last_purged_log_id: lock(&self.state).last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        lock(&self.state).vote = Some(*vote);
        self.database.write(vec![Change::set_field(Field::Vote, vote)?]).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let _append = self.append_lock.lock().await;
        let position = self.get_position();
        lock(&self.state).position_before_append = Some(position);
        let mut changes = Vec::new();
        for entry in entries {
            changes.push(Change::PutEntry(entry.log_id.index, encode(&entry)?));
            lock(&self.state).entries.insert(entry.log_id.index, entry);
        }
        self.database.submit(changes, move |result| callback.io_completed(result)).await?;
        lock(&self.state).position_before_append = None;
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let first_removed_index = last_log_id.map_or(0, |log_id| log_id.index + 1);
        drop(lock(&self.state).entries.split_off(&first_removed_index));
        self.database.write(vec![Change::RemoveEntries((Bound::Included(first_removed_index), Bound::Unbounded))]).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut state = lock(&self.state);
            state.entries = state.entries.split_off(&(log_id.index + 1));
            state.last_purged = Some(log_id);
        }
        let removal = Change::RemoveEntries((Bound::Unbounded, Bound::Included(log_id.index)));
        // A purge that a crash undoes is harmless, and the next write reports a failure.
        self.database.submit(vec![removal, Change::set_field(Field::LastPurged, &log_id)?], drop).await
    }
}
