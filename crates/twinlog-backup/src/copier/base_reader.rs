//! Reads one group's compacted log and its state.
//!
//! Compaction continues meanwhile. A record that it drops for a later one is harmless, because a restore also applies
//! the log up to the end of the copy. A dropped tombstone is not, so that changes `compaction_id`, and the copy restarts.

use anyhow::{Result, ensure};
use twinlog_core::StoredVersion;
use twinlog_proto::v1::ReadEntriesReply;
use twinlog_state_machine::{AppliedState, Command};

use super::cluster::{GroupClient, get_generation};
use super::file_budget::FileBudget;
use crate::item::{Item, Payload};
use crate::manifest::{Base, Series, get_logical_time};
use crate::verification::check_base_state;

/// A periodic base also takes a history of up to this size. Otherwise a quiet group would need the oldest log files forever.
const MAX_COPIED_HISTORY_BYTES: u64 = 64 << 20;

/// Returns an empty base of `series` that starts in the file `first_file`, unless it would not improve on `previous`.
pub(super) async fn start_base(
    client: &GroupClient,
    series: &Series,
    previous: Option<Base>,
    first_file: u64,
) -> Result<Option<Base>> {
    let status = client.read_status(0).await?;
    ensure!(get_generation(&status) == series.generation, "the log files lack the latest forced recovery");
    let is_required = series.compacted_index > 0 && previous.is_none();
    let takes_history = !is_required && status.uncompacted_bytes <= MAX_COPIED_HISTORY_BYTES;
    let end_index = if takes_history { status.checkpoint_index } else { status.compacted_index };
    let base = Base {
        series: series.number,
        generation: series.generation,
        compaction_id: status.compaction_id,
        first_file,
        target_index: end_index.max(series.compacted_index),
        ..Base::default()
    };
    Ok((base.target_index > previous.map_or(0, |previous| previous.last_index)).then_some(base))
}

/// Returns an empty base that replaces the incomplete base `previous`. The log before the end of that may be pruned.
pub(super) async fn start_replacement(
    client: &GroupClient,
    series: &Series,
    previous: Base,
    first_file: u64,
) -> Result<Option<Base>> {
    let base = start_base(client, series, None, first_file).await?;
    Ok(base.map(|base| Base { target_index: base.target_index.max(previous.last_index), ..base }))
}

/// What the next file adds to a base.
pub(super) struct BasePart {
    /// The state after `items`.
    pub base: Base,
    pub items: Vec<Item>,
    /// Set if the series has no snapshot without the base. Otherwise its log files have what damage has destroyed.
    pub allows_lost_keys: bool,
    /// Set if `items` lack such keys.
    pub has_lost_keys: bool,
}

impl BasePart {
    fn is_same_log(&self, page: &ReadEntriesReply) -> bool {
        (get_generation(page), page.compaction_id) == (self.base.generation, self.base.compaction_id)
    }

    /// Extends the base within `budget`, and keeps what precedes a failure. Returns false if the copy must restart.
    pub async fn read_pages(&mut self, client: &GroupClient, budget: &FileBudget) -> Result<bool> {
        while self.base.state_index == 0 && !budget.is_exhausted() {
            let needs_entries = self.base.last_index < self.base.target_index;
            let page = match needs_entries {
                true => client.read_page(self.base.last_index, self.allows_lost_keys).await?,
                false => client.read_state_page(0).await?,
            };
            if !self.is_same_log(&page) {
                return Ok(false);
            }
            let items =
                if needs_entries { self.accept_entries(page)? } else { vec![self.read_state(client, page).await?] };
            budget.charge_items(&items);
            self.base.byte_count += items.iter().map(Item::get_byte_count).sum::<usize>() as u64;
            self.items.extend(items);
        }
        Ok(true)
    }

    fn accept_entries(&mut self, page: ReadEntriesReply) -> Result<Vec<Item>> {
        let last_index = page.last_index.min(self.base.target_index);
        ensure!(last_index > self.base.last_index, "its entries after {last_index} have only one copy");
        self.has_lost_keys |= page.has_lost_keys && self.base.last_index < page.compacted_index;
        let entries = page.indexes.into_iter().zip(page.commands).take_while(|(index, _)| *index <= last_index);
        let items = entries.map(|(index, command)| {
            let logical_time = get_logical_time(&Command::verify(&command)?);
            Ok(Item { index, logical_time, payload: Payload::Command(command) })
        });
        let items = items.collect::<Result<_>>()?;
        self.base.last_index = last_index;
        Ok(items)
    }

    /// Reads the rest of the state that starts with `first_page`, which ends the base.
    async fn read_state(&mut self, client: &GroupClient, first_page: ReadEntriesReply) -> Result<Item> {
        let ReadEntriesReply { checkpoint_index, commit_index, logical_time, start_offset, .. } = first_page;
        ensure!(
            checkpoint_index >= self.base.last_index,
            "the leader has no checkpoint after entry {}",
            self.base.last_index
        );
        let mut state = first_page.state.to_vec();
        while (state.len() as u64) < first_page.state_bytes {
            let page = client.read_state_page(state.len()).await?;
            let is_same_state = self.is_same_log(&page) && page.checkpoint_index == checkpoint_index;
            ensure!(is_same_state && !page.state.is_empty(), "a checkpoint has replaced the state during its copy");
            state.extend_from_slice(&page.state);
        }
        check_base_state(&state)?;
        // Release 0.5.0 expires the keys of trimmed entries without a seal, so the base can be far later than `logical_time`.
        let is_undated = start_offset > 0 && AppliedState::decode(&state)?.get_format_version() < StoredVersion::V6;
        let logical_time = if is_undated { logical_time.max(first_page.unix_ms) } else { logical_time };
        self.base = Base { state_index: checkpoint_index, commit_index, logical_time, start_offset, ..self.base };
        Ok(Item { index: checkpoint_index, logical_time: 0, payload: Payload::State(state.into()) })
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use futures::{FutureExt, future::BoxFuture};
    use twinlog_proto::v1::{ClusterMetadata, Error, call::Request, call_reply::Result as CallResult};

    use super::*;

    /// Answers each request with an empty page.
    struct EmptyLeader;

    impl crate::Cluster for EmptyLeader {
        fn execute_call(&self, _: Request, _: Duration) -> BoxFuture<'_, CallResult> {
            Box::pin(std::future::ready(CallResult::ReadEntries(Default::default())))
        }

        fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<ClusterMetadata>, Error>> {
            Box::pin(std::future::ready(Ok(Arc::default())))
        }

        fn get_cached_metadata(&self) -> Arc<ClusterMetadata> {
            Arc::default()
        }

        fn read_unix_ms(&self) -> u64 {
            0
        }
    }

    #[test]
    fn replacement_from_a_less_compacted_leader_ends_with_the_incomplete_base() {
        let client = GroupClient { cluster: Arc::new(EmptyLeader), group: 0, page_bytes: 1 };
        let (series, previous) =
            (Series { compacted_index: 5, ..Series::default() }, Base { last_index: 9, ..Base::default() });
        let base = start_replacement(&client, &series, previous, 1).now_or_never().unwrap().unwrap();
        assert_eq!(base.map(|base| base.target_index), Some(9));
    }

    #[test]
    fn trimmed_base_below_version_6_has_the_time_of_its_copy() {
        let client = GroupClient { cluster: Arc::new(EmptyLeader), group: 0, page_bytes: 1 };
        for (start_offset, expected_time) in [(0, 100), (1, 900)] {
            let mut part =
                BasePart { base: Base::default(), items: Vec::new(), allows_lost_keys: false, has_lost_keys: false };
            let state = AppliedState::default().encode();
            let page = ReadEntriesReply { state, start_offset, logical_time: 100, unix_ms: 900, ..Default::default() };
            part.read_state(&client, page).now_or_never().unwrap().unwrap();
            assert_eq!(part.base.logical_time, expected_time, "start_offset is {start_offset}");
        }
    }
}
