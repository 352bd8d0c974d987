//! Adds one log file at a time to a partition.
//!
//! Each round starts from what the store has, so nothing depends on the outcome of an earlier write or on being the
//! only copier. A cursor advances only after the file and the head are durable.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use futures::{StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep};

use super::context::CopierContext;
use super::file_budget::FileBudget;
use super::progress::RoundResult;
use super::read_ahead::ReadWindow;
use super::series_reader::{SeriesPart, SeriesReader};
use super::skipped_times::NextFile;
use crate::chain::{Chain, ChainState};
use crate::item::GroupItems;
use crate::manifest::Manifest;
use crate::manifest_extension::set_membership;

/// The small calls of a phase start this far apart, but none waits for another, whose group may be unavailable.
const CALL_SPACING: Duration = Duration::from_micros(250);

/// One group in one round. After a failure it makes no further call.
struct GroupRound<'a> {
    reader: &'a mut SeriesReader,
    part: Option<SeriesPart>,
    failure: Option<Error>,
}

impl GroupRound<'_> {
    /// Returns a Unix time of the leader before which the series has every committed entry, or 0.
    fn get_complete_time_ms(&self) -> u64 {
        self.part
            .as_ref()
            .filter(|part| part.is_current() && self.failure.is_none())
            .map_or(0, |part| part.status.unix_ms)
    }

    async fn read_pages(&mut self, budget: &FileBudget, window: &ReadWindow) {
        if let (Some(part), None) = (&mut self.part, &self.failure) {
            self.failure = self.reader.read_pages(part, budget, window).await.err();
        }
    }

    async fn seal_group(&mut self, delay: Duration, logical_time: u64) {
        if let (Some(part), None) = (&mut self.part, &self.failure)
            && part.is_current()
            && part.series.logical_time <= logical_time
        {
            sleep(delay).await;
            self.failure = self.reader.seal_group(part, logical_time).await.err();
        }
    }

    async fn commit_cursor(&mut self, delay: Duration) {
        if let (Some(part), None) = (&self.part, &self.failure) {
            sleep(delay).await;
            self.failure = self.reader.commit_cursor(&part.series, false).await.err();
        }
    }
}

fn iterate_delays() -> impl Iterator<Item = Duration> {
    (0..).map(|index| CALL_SPACING * index)
}

pub(super) struct LogWriter {
    context: Arc<CopierContext>,
    chain: Chain,
    readers: Vec<SeriesReader>,
    /// The reads start at this group, so that one with a long backlog does not keep the others out of every file.
    first_reader_index: usize,
}

impl LogWriter {
    pub fn new(context: Arc<CopierContext>, chain: Chain, cursor_name: &str) -> Self {
        let create_reader = |group| SeriesReader::new(context.create_client(group), cursor_name.to_owned());
        Self { readers: chain.groups.clone().map(create_reader).collect(), context, chain, first_reader_index: 0 }
    }

    /// Stores up to one file. Fails only if the store does.
    pub async fn run_round(&mut self) -> Result<RoundResult> {
        let Self { context, chain, readers, first_reader_index } = self;
        let _permit = context.file_permits.acquire().await?;
        let previous = context.load_chain(chain).await?;
        let (start_time, start_unix_ms) = (Instant::now(), context.cluster.read_unix_ms());
        let mut groups = start_groups(readers, &previous.manifest).await;
        let budget = FileBudget::new(context.options.max_file_bytes);
        // A call that has waited for a busy node must not lead to more reads.
        let round_trip = groups.iter().filter_map(|group| group.reader.round_trip).min().unwrap_or_default();
        context.progress.send_modify(|progress| progress.round_trip = round_trip);
        let window = ReadWindow::new(round_trip);
        read_groups(&mut groups, *first_reader_index, &budget, &window).await;
        let changes = groups.iter().filter_map(|group| Some(group.part.as_ref()?.series.get_required_time()));
        let logical_time = changes.fold(context.progress.borrow().get_seal_time(), u64::max);
        join_all(groups.iter_mut().zip(iterate_delays()).map(|(group, delay)| group.seal_group(delay, logical_time)))
            .await;
        read_groups(&mut groups, *first_reader_index, &budget, &window).await;
        let is_unread = |index: &usize| {
            groups[*index].part.as_ref().is_some_and(|part| part.has_backlog() && part.items.is_empty())
        };
        let mut indexes = (*first_reader_index + 1..groups.len()).chain(0..*first_reader_index);
        *first_reader_index = indexes.find(is_unread).unwrap_or(0);
        let (mut manifest, items) = collect_parts(&previous, &mut groups);
        let mut file = NextFile { chain, previous: &previous, manifest: &mut manifest, items: &items };
        for (group, round) in chain.groups.clone().zip(&groups) {
            for lead in round.part.iter().flat_map(|part| part.leads.clone()) {
                file.record_lead(group, lead).await?;
            }
        }
        record_metadata(context, &previous.manifest, &mut manifest, &groups, start_time).await?;
        // The copier's clock bounds those of the leaders, so that one fast clock claims no later time.
        let complete_until_ms = match groups.iter().map(GroupRound::get_complete_time_ms).fold(start_unix_ms, u64::min)
        {
            // A group that is not current leaves the earlier time valid, unless the copier's clock contradicts that.
            0 if previous.complete_until_ms <= start_unix_ms => previous.complete_until_ms,
            time_ms => time_ms,
        };
        if !context.append_file(chain, &previous, manifest, items, complete_until_ms).await? {
            return Ok(RoundResult::create_for_conflict());
        }
        drop(_permit);
        join_all(groups.iter_mut().zip(iterate_delays()).map(|(group, delay)| group.commit_cursor(delay))).await;
        Ok(finish_round(context, chain, groups))
    }
}

async fn start_groups<'a>(readers: &'a mut [SeriesReader], manifest: &Manifest) -> Vec<GroupRound<'a>> {
    let mut starts = Vec::new();
    for ((reader, stored), delay) in readers.iter_mut().zip(&manifest.groups).zip(iterate_delays()) {
        starts.push(async move {
            sleep(delay).await;
            match reader.start_part(stored.series.last().copied().unwrap_or_default(), &manifest.extension).await {
                Ok(part) => GroupRound { reader, part: Some(part), failure: None },
                Err(error) => GroupRound { reader, part: None, failure: Some(error) },
            }
        });
    }
    join_all(starts).await
}

async fn read_groups(groups: &mut [GroupRound<'_>], first_index: usize, budget: &FileBudget, window: &ReadWindow) {
    let (earlier, later) = groups.split_at_mut(first_index);
    let reads = Vec::from_iter(later.iter_mut().chain(earlier).map(|group| group.read_pages(budget, window)));
    stream::iter(reads).buffer_unordered(window.get_read_count()).count().await;
}

/// Returns the manifest and the items of the file after `previous`.
fn collect_parts(previous: &ChainState, groups: &mut [GroupRound<'_>]) -> (Manifest, GroupItems) {
    let (mut manifest, mut items) = (previous.create_next_manifest(), GroupItems::new());
    for ((group, stored), round) in (manifest.first_group..).zip(&mut manifest.groups).zip(groups) {
        let Some(part) = &mut round.part else { continue };
        let is_continued = stored.series.pop_if(|series| series.number == part.series.number).is_some();
        if let Some(series) = stored.series.last().filter(|_| !is_continued) {
            tracing::warn!(
                group,
                copied_offset = series.next_offset,
                start_offset = part.status.compacted_offset,
                generation = part.series.generation,
                "after a forced recovery or a trim, the log does not continue the backup, so the group is copied again"
            );
            let first_lost_index = part.find_first_lost_index(series);
            manifest.extension.first_lost_indexes.extend(first_lost_index.map(|index| (group, index)));
        }
        stored.series.push(part.series);
        if part.series.number > 1 && !part.status.first_lost_indexes.is_empty() {
            let indexes = manifest.extension.recovery_indexes.entry(group).or_default();
            indexes.first_lost_indexes.extend(&part.status.first_lost_indexes);
        }
        if let Some(file) = manifest.extension.skipped_file.as_mut().filter(|_| part.is_current()) {
            file.record_copy(group, part.series.get_required_time());
        }
        set_membership(&mut manifest.extension.groups_without_cursor, group, part.undated_commands.is_cursor_deleted);
        set_membership(&mut manifest.extension.groups_with_version_6, group, part.undated_commands.has_version_6);
        part.lost_times.drain(..).for_each(|times| stored.add_lost_times(times));
        for (generation, time) in &part.generation_times {
            stored.exclude_reused_times(previous.manifest.describe_recovery(group, *generation), *time);
        }
        part.take_skipped_times().for_each(|times| manifest.extension.add_skipped_times(times));
        part.clock_steps.iter().for_each(|reading| manifest.extension.add_clock_reading(group, *reading));
        if let Some(offset_ms) = part.clock_offset_ms {
            manifest.extension.compare_clocks(group, part.status.unix_ms, offset_ms);
        }
        items.insert(group, std::mem::take(&mut part.items));
    }
    (manifest, items)
}

/// Reads the metadata after the entries, so that no snapshot of the file follows a recovery or a setting that it lacks.
async fn record_metadata(
    context: &CopierContext,
    previous: &Manifest,
    manifest: &mut Manifest,
    groups: &[GroupRound<'_>],
    start_time: Instant,
) -> Result<()> {
    let parts = || groups.iter().filter_map(|group| group.part.as_ref());
    let Some(start_unix_ms) = parts().map(|part| part.status.unix_ms).max() else { return Ok(()) };
    let metadata = context.cluster.fetch_metadata().await.context("cannot read the cluster's settings")?;
    manifest.extension.recoveries =
        context.progress.borrow().get_catalog().list_recoveries([previous, manifest], &metadata);
    if manifest.file_id.partition > 0 {
        return Ok(());
    }
    let unix_ms = start_unix_ms + start_time.elapsed().as_millis() as u64;
    manifest.update_settings(&metadata, parts().map(|part| part.series.logical_time).fold(unix_ms, u64::max))
}

fn finish_round(context: &CopierContext, chain: &Chain, groups: Vec<GroupRound<'_>>) -> RoundResult {
    let mut result = RoundResult::default();
    context.progress.send_modify(|progress| {
        for (group, GroupRound { part, mut failure, .. }) in chain.groups.clone().zip(groups) {
            if let Some(part) = part.filter(|_| failure.is_none()) {
                result.has_backlog |= part.has_backlog();
                progress.record_copy(group, &part.series, part.status.unix_ms, part.is_current());
                if !part.has_backlog() && !part.is_current() {
                    failure = Some(anyhow!("its entries after {} have only one copy", part.series.last_index));
                }
            }
            result.failures.extend(failure.map(|error| (group, error)));
        }
    });
    result
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use object_store::memory::InMemory;
    use twinlog_proto::v1::{self as api, call::Request, call_reply::Result as CallResult};

    use super::*;
    use crate::copier::cluster::GroupClient;
    use crate::manifest::Series;
    use crate::{Backup, BackupStore, ChainKind, Cluster, CreationOptions};

    /// Its group has logged the mark of generation 7, which has lost the entries from index 21 on.
    struct RecoveredCluster;

    impl Cluster for RecoveredCluster {
        fn execute_call(&self, request: Request, _: Duration) -> BoxFuture<'_, CallResult> {
            let header = Some(api::ReplyHeader { generation: 7, ..Default::default() });
            let status = api::ReadEntriesReply { header, first_lost_indexes: [(7, 21)].into(), ..Default::default() };
            Box::pin(std::future::ready(match request {
                Request::ReadEntries(_) => CallResult::ReadEntries(status.into()),
                _ => CallResult::CommitCursor(Default::default()),
            }))
        }

        fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<api::ClusterMetadata>, api::Error>> {
            Box::pin(async { Ok(self.get_cached_metadata()) })
        }

        fn get_cached_metadata(&self) -> Arc<api::ClusterMetadata> {
            Arc::new(api::ClusterMetadata { groups: vec![Default::default()], ..Default::default() })
        }

        fn read_unix_ms(&self) -> u64 {
            0
        }
    }

    #[tokio::test]
    async fn lost_index_is_stored_after_the_start_of_its_series_without_a_row() {
        let store = BackupStore::from_object_store(Arc::new(InMemory::new()), "memory:");
        let metadata = RecoveredCluster.get_cached_metadata();
        let backup = Backup::open_or_create(store, &metadata, CreationOptions::default()).await.unwrap();
        let mut state = backup.get_chain(ChainKind::Log, 0).create_empty_state();
        state.manifest.groups[0].series =
            Vec::from([(1, 1), (2, 7)].map(|(number, generation)| Series { number, generation, ..Series::default() }));
        let client = GroupClient { cluster: Arc::new(RecoveredCluster), group: 0, page_bytes: 1 };
        let mut readers = [SeriesReader::new(client, String::new())];
        let mut groups = start_groups(&mut readers, &state.manifest).await;
        state.manifest = collect_parts(&state, &mut groups).0;
        assert_eq!(state.manifest.groups[0].series.len(), 2);
        assert!(state.manifest.extension.first_lost_indexes.is_empty());
        assert_eq!(state.create_next_manifest().extension.recovery_indexes[&0].find_first_lost_index(1, 7), Some(21));
    }
}
