//! The Raft log and vote: read from memory, and written through to the database.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
    path::Path,
    sync::{Arc, Mutex},
};

use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};

use super::{
    Entry, LogId, LogPosition, TypeConfig, Vote,
    database::{Change, Database, Field},
    encode, lock,
    state_machine::StateMachine,
};
use crate::key_value::MAX_REQUEST_BYTES;

/// Clones share their contents.
#[derive(Clone)]
pub struct LogStore {
    database: Database,
    state: Arc<Mutex<State>>,
}

struct State {
    entries: BTreeMap<u64, Entry>,
    last_purged: Option<LogId>,
    vote: Option<Vote>,
    /// What the log must reach before this process campaigns, after it started with no data.
    required_log_id: Option<LogId>,
}

impl LogStore {
    /// Opens the database in `directory`, and returns the log and the state machine that it holds.
    pub fn open(directory: &Path, process_index: u64) -> io::Result<(Self, StateMachine)> {
        let (database, contents) = Database::open(directory, process_index)?;
        let state_machine = StateMachine::new(database.clone(), contents.get_field(Field::Snapshot)?)?;
        let state = State {
            last_purged: contents.get_field(Field::LastPurged)?,
            vote: contents.get_field(Field::Vote)?,
            required_log_id: contents.get_field(Field::RequiredLogId)?,
            entries: contents.entries,
        };
        Ok((Self { database, state: Arc::new(Mutex::new(state)) }, state_machine))
    }

    /// Returns the vote and the end of the log, which may not be durable yet.
    pub fn get_position(&self) -> LogPosition {
        let state = lock(&self.state);
        let last_log_id = state.entries.last_key_value().map(|(_, entry)| entry.log_id).or(state.last_purged);
        LogPosition { vote: state.vote, last_log_id }
    }

    pub(super) fn get_required_log_id(&self) -> Option<LogId> {
        lock(&self.state).required_log_id
    }

    pub(super) async fn save_required_log_id(&self, log_id: LogId) -> io::Result<()> {
        lock(&self.state).required_log_id = Some(log_id);
        self.database.write(vec![Change::set_field(Field::RequiredLogId, &log_id)?]).await
    }

    /// Finishes the queued writes and releases the database.
    pub async fn close(&self) {
        self.database.close().await;
    }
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
        let mut changes = Vec::new();
        for entry in entries {
            changes.push(Change::PutEntry(entry.log_id.index, encode(&entry)?));
            lock(&self.state).entries.insert(entry.log_id.index, entry);
        }
        self.database.submit(changes, move |result| callback.io_completed(result)).await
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
