//! Looks up the rows for a decision that no call waits for.

use std::mem;
use std::task::Poll;

use smallvec::SmallVec;
use twinlog_consensus::{GroupId, Replica};
use twinlog_state_machine::{LeaderState, RowKey, RowKeys, Rows};
use twinlog_storage::{Lookup, ReadId, StorageError};

use crate::calls::KeyLookupResult;
use crate::context::ShardContext;
use crate::group::lost_ranges::is_loss_final;

/// No balance and no system record has a larger value, so the lookup omits it.
const MAX_ROW_BYTES: usize = 16 << 10;

/// A lookup that is repeated until its rows name no further key.
#[derive(Default)]
pub(super) struct RowLookup(Option<Box<Progress>>);

#[derive(Default)]
struct Progress {
    keys: RowKeys,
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
        (group_id, replica): (GroupId, &Replica),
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
            let mut rows = Rows::new(leader, context.get_log(group_id), mem::take(&mut progress.keys), &mut result?);
            let mut missing_keys = Vec::new();
            visit_keys(&rows, &mut |key| missing_keys.extend((!rows.contains_key(&key)).then_some(key)));
            if missing_keys.is_empty() {
                let unreadable_count = rows.count_unreadable_keys();
                if unreadable_count > 0 && is_loss_final(context, group_id, replica) {
                    rows.declare_loss_final();
                    context.counters.unreadable_ledger_rows += unreadable_count as u64;
                }
                return Poll::Ready(Ok(rows));
            }
            progress.keys = rows.into_keys(missing_keys);
        }
        self.0 = Some(Box::new(progress));
        Poll::Pending
    }
}

impl Progress {
    /// Returns `None` if the read needs the disk.
    fn start_read(&mut self, context: &mut ShardContext, group_id: GroupId) -> Option<KeyLookupResult> {
        let queries: SmallVec<[_; 4]> = self.keys.as_slice().iter().map(RowKey::to_query).collect();
        if queries.len() > 1 {
            let log = context.get_log(group_id);
            context.storage.prefetch_lookups(queries.iter().map(|query| (log, query.key)));
        }
        match context.storage.read_isolated_keys(group_id, &queries, MAX_ROW_BYTES) {
            Ok(Lookup::Ready(values)) => Some(Ok(values)),
            Ok(Lookup::Pending(read_id)) => {
                context.channels.add_lookup(read_id, group_id);
                self.read_id = Some(read_id);
                None
            }
            Err(error) => Some(Err(error)),
        }
    }
}
