//! Looks up the rows for a decision that no call waits for.

use std::mem;
use std::task::Poll;

use smallvec::SmallVec;
use twinlog_consensus::GroupId;
use twinlog_state_machine::{IndexValue, LeaderState, RowKey, RowKeys, Rows};
use twinlog_storage::{Lookup, ReadId, StorageError};

use crate::calls::KeyLookupResult;
use crate::context::ShardContext;

/// No balance and no system record has a larger value.
const MAX_ROW_BYTES: usize = 16 << 10;

/// A lookup that is repeated until its rows name no further key.
#[derive(Default)]
pub(super) struct RowLookup(Option<Box<Progress>>);

#[derive(Default)]
struct Progress {
    keys: RowKeys,
    unreadable_keys: Vec<RowKey>,
    /// After a permanent failure the keys are read one by one, so that one of them cannot block the others.
    single_key_index: Option<usize>,
    /// The number of `keys` before the last such pass.
    failed_key_count: usize,
    read_id: Option<ReadId>,
    result: Option<KeyLookupResult>,
}

impl RowLookup {
    /// Returns whether a lookup has started, and [`Self::poll_rows`] has not returned its result.
    pub fn is_started(&self) -> bool {
        self.0.is_some()
    }

    pub fn is_waiting(&self) -> bool {
        self.0.as_ref().is_some_and(|progress| progress.read_id.is_some())
    }

    pub fn awaits_read(&self, read_id: ReadId) -> bool {
        self.0.as_ref().is_some_and(|progress| progress.read_id == Some(read_id))
    }

    /// The caller must poll or cancel the lookup before the next commit.
    pub fn set_result(&mut self, result: KeyLookupResult) {
        if let Some(progress) = &mut self.0 {
            (progress.read_id, progress.result) = (None, Some(result));
        }
    }

    pub fn cancel_lookup(&mut self) {
        self.0 = None;
    }

    /// Starts or continues the lookup of the keys that `visit_keys` names, at the end of the leader's log.
    pub fn poll_rows(
        &mut self,
        context: &mut ShardContext,
        group_id: GroupId,
        leader: &mut LeaderState,
        visit_keys: impl Fn(&Rows, &mut dyn FnMut(RowKey)),
    ) -> Poll<Result<Rows, StorageError>> {
        if self.is_waiting() {
            return Poll::Pending;
        }
        let mut progress = self.0.take().map_or_else(Progress::default, |progress| *progress);
        if progress.result.is_none() {
            visit_keys(&Rows::default(), &mut |key| progress.keys.insert(key));
        }
        while let Some(result) = progress.result.take().or_else(|| progress.start_read(context, group_id)) {
            let Some(mut values) = progress.isolate_unreadable_keys(result)? else { continue };
            let mut rows = Rows::new(leader, context.get_log(group_id), mem::take(&mut progress.keys), &mut values);
            progress.unreadable_keys.iter().for_each(|key| rows.add_unreadable_key(key.clone()));
            let mut missing_keys = Vec::new();
            visit_keys(&rows, &mut |key| missing_keys.extend((!rows.contains_key(&key)).then_some(key)));
            if missing_keys.is_empty() {
                context.counters.unreadable_ledger_rows += progress.unreadable_keys.len() as u64;
                return Poll::Ready(Ok(rows));
            }
            progress.keys = rows.into_keys(missing_keys);
            progress.keys.retain(|key| !progress.unreadable_keys.contains(key));
            progress.failed_key_count = 0;
        }
        self.0 = Some(Box::new(progress));
        Poll::Pending
    }
}

impl Progress {
    /// Returns `None` if the read needs the disk.
    fn start_read(&mut self, context: &mut ShardContext, group_id: GroupId) -> Option<KeyLookupResult> {
        let keys = self.keys.as_slice();
        let keys = self.single_key_index.map_or(keys, |index| &keys[index..=index]);
        let queries: SmallVec<[_; 4]> = keys.iter().map(RowKey::to_query).collect();
        if queries.len() > 1 {
            let log = context.get_log(group_id);
            context.storage.prefetch_lookups(queries.iter().map(|query| (log, query.key)));
        }
        match context.storage.read_index(group_id, &queries, keys.len() * MAX_ROW_BYTES) {
            Ok(Lookup::Ready(values)) => Some(Ok(values)),
            Ok(Lookup::Pending(read_id)) => {
                if self.single_key_index.is_some() {
                    context.storage.skip_repair_wait(read_id);
                }
                context.channels.add_lookup(read_id, group_id);
                self.read_id = Some(read_id);
                None
            }
            Err(error) => Some(Err(error)),
        }
    }

    /// Returns the values of all `keys`, or `None` if another read is needed.
    fn isolate_unreadable_keys(
        &mut self,
        result: KeyLookupResult,
    ) -> Result<Option<Vec<Option<IndexValue>>>, StorageError> {
        let is_permanent = matches!(result, Err(StorageError::Lost { .. } | StorageError::ValuesTooLarge { .. }));
        let key_count = self.keys.as_slice().len();
        let next_index = match (self.single_key_index, result) {
            (None, Ok(values)) => return Ok(Some(values)),
            (None, Err(_)) if is_permanent && mem::replace(&mut self.failed_key_count, key_count) != key_count => 0,
            (Some(index), Ok(_)) => index + 1,
            (Some(index), Err(_)) if is_permanent => {
                let unreadable_key = self.keys.as_slice()[index].clone();
                self.keys.retain(|key| *key != unreadable_key);
                self.unreadable_keys.push(unreadable_key);
                index
            }
            (_, Err(error)) => return Err(error),
        };
        self.single_key_index = Some(next_index).filter(|index| *index < self.keys.as_slice().len());
        Ok(None)
    }
}
