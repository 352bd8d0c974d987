//! Checks the archive of a backup against the committed logs.

use std::ops::Range;

use anyhow::{Error, Result, ensure};
use futures::TryStreamExt;
use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};
use twinlog_backup::{ArchiveReader, CompactionOptions, LogStart, TimeRange, TrimmedArchiveError};
use twinlog_proto::v1::Record;

use super::check::BackupCheck;
use crate::config::choose;

const CHECKED_KEY_COUNT: usize = 4;

/// Returns options with which a group gets enough files for pages of its index.
pub(super) fn create_compaction_options(before_ms: u64, unix_ms: u64, random: &mut SmallRng) -> CompactionOptions {
    CompactionOptions { before_ms, max_file_bytes: choose(random, &[256, 4096]), ..CompactionOptions::new(unix_ms) }
}

impl BackupCheck<'_> {
    /// Compacts all log files, which have the records up to `end_offsets`. Then checks the archive.
    pub async fn check_final_archive(&mut self, end_offsets: &[u64], random: &mut SmallRng) -> Result<()> {
        self.backup.compact_files(create_compaction_options(u64::MAX, 0, random), &|_, _| {}).await?;
        self.check_archive(Some(end_offsets), random).await
    }

    /// Reads random ranges of some keys, as if each group were trimmed at a random offset. The archive can be behind, so a
    /// read may fail unless `end_offsets` is set. A result must be exact.
    pub async fn check_archive(&mut self, end_offsets: Option<&[u64]>, random: &mut SmallRng) -> Result<()> {
        for group in 0..self.backup.get_descriptor().group_count {
            let (generation, history) = self.checker.get_history(group as usize);
            let max_offset = end_offsets.map_or(history.get_end_offset(), |offsets| offsets[group as usize]);
            let offset = if random.random() { max_offset } else { random.random_range(0..=max_offset) };
            let (cluster_id, first_record) =
                (self.backup.get_descriptor().cluster_id, history.records.get(offset as usize));
            let log_start =
                LogStart { cluster_id, generation: generation.0, offset, first_record: first_record.map(Into::into) };
            let reader = ArchiveReader::open([self.backup.clone()].into(), group, log_start).await?;
            let records = &history.records[..offset as usize];
            for selected in
                records.iter().filter(|record| !record.key.is_empty()).choose_multiple(random, CHECKED_KEY_COUNT)
            {
                let start_time = choose(random, &[0, selected.logical_time.saturating_sub(500), selected.logical_time]);
                let times =
                    start_time..choose(random, &[selected.logical_time + 1, selected.logical_time + 500, u64::MAX]);
                let is_selected = |record: &&Record| record.key == selected.key && times.contains(&record.logical_time);
                // A gap has the times up to those of the record after it.
                let first_record = history.records.get(history.start_offset as usize);
                let has_trimmed_records = history.start_offset > 0
                    && (offset <= history.start_offset
                        || first_record.is_none_or(|record| record.logical_time >= times.start));
                let actual = match read_records(&reader, selected, times.clone(), random.random()).await {
                    Err(_) if end_offsets.is_none() => continue,
                    // The backup lacks what was trimmed while it had no cursor.
                    Err(error) if has_trimmed_records && is_gap(&error) => {
                        self.statistics.add_count("archive_gaps", 1);
                        continue;
                    }
                    result => result?,
                };
                ensure!(
                    actual.iter().eq(records.iter().filter(is_selected)),
                    "the archive of group {group} differs from the log below offset {offset} in the times {times:?} of {:?}",
                    selected.key
                );
                self.statistics.add_count("archive_reads", 1);
                self.statistics.add_count("archive_reads_after_recoveries", (generation.0 > 1).into());
            }
        }
        Ok(())
    }
}

fn is_gap(error: &Error) -> bool {
    error.is::<TrimmedArchiveError>() || error.to_string().contains(" lacks ")
}

/// Returns the records with the key of `record`, oldest first.
async fn read_records(
    reader: &ArchiveReader,
    record: &Record,
    times: Range<u64>,
    is_reversed: bool,
) -> Result<Vec<Record>> {
    let (key, times) = (record.key.clone(), TimeRange::LogicalTimes(times));
    let pages =
        if is_reversed { reader.read_newest_first(key, times) } else { reader.read_oldest_first(key, times).await? };
    let mut records = Vec::from_iter(pages.try_concat().await?.into_iter().filter_map(|change| change.record));
    if is_reversed {
        records.reverse();
    }
    Ok(records)
}
