//! Reads what one group's log adds to its series, and moves the cursor that holds the rest.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::time::Instant;
use twinlog_proto::v1::{CommitCursorReply, CommitCursorRequest, EntryEpoch, ReadEntriesReply, SealReply, SealRequest};
use twinlog_state_machine::{ClockReading, Command};

use super::cluster::{GroupClient, get_generation};
use super::file_budget::FileBudget;
use super::read_ahead::{PageReader, ReadWindow};
use super::undated_commands::UndatedCommands;
use crate::item::{Item, Payload};
use crate::manifest::{Series, get_logical_time};
use crate::manifest_extension::{MAX_LOGICAL_LEAD_MS, ManifestExtension};

/// What the next file adds to a series.
pub(super) struct SeriesPart {
    /// The state after `items`.
    pub series: Series,
    pub items: Vec<Item>,
    /// Those that `items` end.
    pub lost_times: Vec<Range<u64>>,
    /// Generations, each with a logical time from which it has logged entries.
    pub generation_times: Vec<(u64, u64)>,
    /// Each leads from a real time to the far higher logical time of a change that the group had by then.
    pub leads: Vec<Range<u64>>,
    /// The leads of changes whose real time is known, and that follow no other change with a lead.
    skipped_times: Vec<Range<u64>>,
    /// The readings of the time marks in `items` that have a step.
    pub clock_steps: Vec<ClockReading>,
    /// How far the time in `status` is certainly ahead of the copier's clock. Unknown at the start of a series.
    pub clock_offset_ms: Option<i64>,
    pub undated_commands: UndatedCommands,
    /// The page without entries with which the round has started.
    pub status: ReadEntriesReply,
    /// The reads of this round end at this index.
    end_index: u64,
}

impl SeriesPart {
    fn new(series: Series, status: ReadEntriesReply) -> Self {
        Self {
            series,
            items: Vec::new(),
            lost_times: Vec::new(),
            generation_times: Vec::new(),
            leads: Vec::new(),
            skipped_times: Vec::new(),
            clock_steps: Vec::new(),
            clock_offset_ms: None,
            undated_commands: UndatedCommands::new(&series),
            end_index: status.protected_index,
            status,
        }
    }

    /// Adds all entries of `page`, or none.
    fn add_page(&mut self, page: ReadEntriesReply, cursor_name: &str) -> Result<()> {
        let (mut series, mut lost_times, mut leads, mut generation_time) = (self.series, Vec::new(), Vec::new(), None);
        // The first leader after a forced recovery can fail before it logs the mark.
        let [previous_generation, generation] =
            [page.previous_epoch.map(convert_epoch).or(series.last_epoch), page.last_epoch.map(convert_epoch)]
                .map(|epoch| epoch.map_or(1, |[generation, ..]| generation));
        // A page of release 0.5.0 can span the recovery, so only a mark tells where that is.
        let is_new_mark = |bytes: &Bytes| matches!(Command::parse(bytes), Ok(Command::RecoveryMark(mark)) if !mark.checked && mark.generation > previous_generation);
        series.is_at_recovery |= generation > previous_generation && !page.commands.iter().any(is_new_mark);
        // A restore can end after the start of the series. Its entries would appear in each group at another earlier time.
        series.min_snapshot_time = series.min_snapshot_time.max(page.min_snapshot_time);
        let (mut items, mut clock_steps, mut skipped_times) =
            (Vec::with_capacity(page.indexes.len()), Vec::new(), Vec::new());
        let mut undated_commands = self.undated_commands;
        for (index, command) in page.indexes.into_iter().zip(page.commands) {
            let parsed = Command::verify(&command)?;
            let (was_at_recovery, previous_change_time) = (series.is_at_recovery, series.changed_logical_time);
            lost_times.extend(series.add_command(index, &parsed)?);
            skipped_times.extend(undated_commands.add_command(&series, &parsed, page.unix_ms, cursor_name));
            if was_at_recovery && get_logical_time(&parsed) > 0 {
                generation_time.get_or_insert((generation, series.logical_time));
            }
            if let Command::TimeMark(mark) = parsed {
                leads.extend(mark.confirmed_unix_ms.and_then(|unix_ms| find_lead(&series, unix_ms)));
                clock_steps.extend(mark.clock_reading.filter(|reading| reading.step_ms != 0));
            } else if let Some(lead) = parsed.get_header().and_then(|header| find_lead(&series, header.timestamp_ms)) {
                // A seal moves only the logical time.
                if previous_change_time <= lead.start + MAX_LOGICAL_LEAD_MS {
                    skipped_times.push(lead);
                } else if leads.last() != Some(&lead) {
                    leads.push(lead);
                }
            }
            series.byte_count += command.len() as u64;
            items.push(Item { index, logical_time: series.logical_time, payload: Payload::Command(command) });
        }
        self.series = Series { last_index: page.last_index, last_epoch: page.last_epoch.map(convert_epoch), ..series };
        self.undated_commands = undated_commands;
        self.items.extend(items);
        self.lost_times.extend(lost_times);
        self.generation_times.extend(generation_time);
        self.leads.extend(leads);
        self.clock_steps.extend(clock_steps);
        self.skipped_times.extend(skipped_times);
        Ok(())
    }

    /// Notes if the series is far ahead of `unix_ms`. That is the later of the leader's clock and the copier's, so one
    /// slow clock excludes no snapshot.
    fn record_lead(&mut self, unix_ms: u64) {
        self.leads.extend(find_lead(&self.series, unix_ms));
    }

    /// Iterates over the generation and the first lost index of each forced recovery after the `previous` series whose
    /// first entry this one lacks.
    pub fn iterate_compacted_recoveries(&self, previous: &Series) -> impl Iterator<Item = (u64, u64)> {
        let recoveries = self.status.first_lost_indexes.iter().map(|(generation, index)| (*generation, *index));
        recoveries
            .filter(|(generation, index)| *generation > previous.generation && *index <= self.series.compacted_index)
    }

    /// Returns the first index that the forced recoveries after the `previous` series have lost. If the leader does not know
    /// that of its own generation, only one that this series lacks is of use.
    pub fn find_first_lost_index(&self, previous: &Series) -> Option<u64> {
        let is_complete = self.status.first_lost_indexes.contains_key(&self.series.generation);
        let recoveries =
            self.status.first_lost_indexes.iter().filter(|(generation, _)| **generation > previous.generation);
        recoveries.map(|(_, index)| *index).min().filter(|index| is_complete || *index <= self.series.compacted_index)
    }

    /// Takes the times that no snapshot may be selected for, as far as the part shows them.
    pub fn take_skipped_times(&mut self) -> impl Iterator<Item = Range<u64>> {
        self.skipped_times.drain(..).chain(self.undated_commands.find_pending_times(&self.series))
    }

    /// Returns whether entries with two copies are left for a further file.
    pub fn has_backlog(&self) -> bool {
        self.series.last_index < self.end_index
    }

    /// Returns whether the series has every entry that was committed at the start of the round.
    pub fn is_current(&self) -> bool {
        self.series.last_index >= self.status.commit_index
    }
}

pub(super) struct SeriesReader {
    client: GroupClient,
    cursor_name: String,
    /// The generation and the offset of this process's last commit of the cursor.
    cursor_position: Option<(u64, u64)>,
    /// That of the last call that has started a part.
    pub round_trip: Option<Duration>,
}

impl SeriesReader {
    pub fn new(client: GroupClient, cursor_name: String) -> Self {
        Self { client, cursor_name, cursor_position: None, round_trip: None }
    }

    /// Returns an empty part of the `stored` series, or of a new one if the log does not continue that. `extension`
    /// is from the manifest with `stored`.
    pub async fn start_part(&mut self, stored: Series, extension: &ManifestExtension) -> Result<SeriesPart> {
        let call_start_ms = self.client.cluster.read_unix_ms();
        let start_time = Instant::now();
        let status = self.client.read_status(stored.last_index).await?;
        self.round_trip = Some(start_time.elapsed());
        let call_end_ms = self.client.cluster.read_unix_ms();
        let copier_unix_ms = status.unix_ms.max(call_start_ms).min(call_end_ms);
        let series = Series { generation: get_generation(&status), ..stored };
        if stored.number == 0 || !continues_series(&stored, &status) {
            return self.start_series(&stored, &status).await;
        }
        // A delayed rewind of any copier can have moved the cursor back.
        self.cursor_position = None;
        self.commit_cursor(&series, false).await?;
        let mut part = SeriesPart::new(series, status);
        part.undated_commands.is_cursor_deleted = extension.groups_without_cursor.contains(&self.client.group);
        part.undated_commands.has_version_6 = extension.groups_with_version_6.contains(&self.client.group);
        part.clock_offset_ms = Some(part.status.unix_ms.wrapping_sub(copier_unix_ms).cast_signed());
        part.record_lead(part.status.unix_ms.max(self.client.cluster.read_unix_ms()));
        Ok(part)
    }

    async fn start_series(&mut self, previous: &Series, status: &ReadEntriesReply) -> Result<SeriesPart> {
        let generation = get_generation(status);
        let series = Series {
            number: previous.number + 1,
            generation,
            next_offset: status.compacted_offset,
            ..Series::default()
        };
        self.commit_cursor(&series, true).await?;
        let status = self.client.read_status(0).await?;
        ensure!(get_generation(&status) == generation, "a forced recovery has interrupted the copy");
        // The cursor does not hold trimmed records. If compaction drops them first, earlier snapshots would precede a gap.
        let first_held_time = if status.start_offset > 0 { status.logical_time } else { 0 };
        // A forced recovery can lower the logical time, but each snapshot belongs to one series.
        let first_new_time = previous.logical_time.max(previous.min_snapshot_time);
        let series = Series {
            first_unix_ms: status.unix_ms,
            compacted_index: status.compacted_index,
            last_index: status.compacted_index,
            next_offset: status.compacted_offset,
            min_snapshot_time: status.min_snapshot_time.max(first_held_time).max(first_new_time),
            ..series
        };
        let mut part = SeriesPart::new(series, status);
        // Compaction can have dropped the first entries after the recovery, whose generation is its Unix time.
        let mut generations =
            Vec::from_iter(part.iterate_compacted_recoveries(previous).map(|(generation, _)| generation));
        generations.extend((!part.status.first_lost_indexes.contains_key(&generation)).then_some(generation));
        generations.retain(|generation| *generation > previous.first_unix_ms);
        part.generation_times.extend(generations.into_iter().map(|generation| (generation, generation)));
        Ok(part)
    }

    /// Extends `part` within `budget`. What precedes a failure is kept.
    pub async fn read_pages(&self, part: &mut SeriesPart, budget: &FileBudget, window: &ReadWindow) -> Result<()> {
        let mut reader = PageReader::new(&self.client, window);
        while part.has_backlog() && !budget.is_exhausted() {
            let page = reader.read_page(part.series.last_index, part.end_index).await?;
            let is_unchanged = get_generation(&page) == part.series.generation && continues_series(&part.series, &page);
            ensure!(is_unchanged, "a forced recovery or a trim has interrupted the copy");
            part.end_index = part.end_index.min(page.protected_index);
            let (item_count, unix_ms) = (part.items.len(), page.unix_ms);
            part.add_page(page, &self.cursor_name)?;
            part.record_lead(unix_ms.max(self.client.cluster.read_unix_ms()));
            budget.charge_items(&part.items[item_count..]);
        }
        Ok(())
    }

    /// Makes the group log an entry after `logical_time`, which the next [`Self::read_pages`] then reads.
    pub async fn seal_group(&self, part: &mut SeriesPart, logical_time: u64) -> Result<()> {
        // The present time also covers the changes that the rounds of other partitions have not seen yet.
        let logical_time = logical_time.max(part.status.logical_time).max(part.status.unix_ms);
        let (group, generation) = (self.client.group, part.series.generation);
        // A further copy is needed most during a repair. Release 0.5.0 rejects this field, but never reports such a copy.
        let allow_corrupt_copy = part.status.has_corrupt_copy;
        let request = SealRequest { group, logical_time, generation, allow_corrupt_copy, ..SealRequest::default() };
        let _: SealReply = self.client.send_request(request).await?;
        part.end_index = u64::MAX;
        Ok(())
    }

    /// Holds the records after `series`, whose entries must be durable in the store, and releases those before.
    pub async fn commit_cursor(&mut self, series: &Series, rewind: bool) -> Result<()> {
        let (generation, offset) = (series.generation, series.next_offset);
        if rewind || self.cursor_position != Some((generation, offset)) {
            let (group, name) = (self.client.group, self.cursor_name.clone());
            let request =
                CommitCursorRequest { group, name, offset, generation, holding: true, rewind, ..Default::default() };
            let _: CommitCursorReply = self.client.send_request(request).await.context("cannot move the cursor")?;
            self.cursor_position = Some((generation, offset));
        }
        Ok(())
    }
}

fn find_lead(series: &Series, unix_ms: u64) -> Option<Range<u64>> {
    (series.changed_logical_time > unix_ms.saturating_add(MAX_LOGICAL_LEAD_MS))
        .then_some(unix_ms..series.changed_logical_time)
}

fn convert_epoch(epoch: EntryEpoch) -> [u64; 3] {
    [epoch.generation, epoch.term, epoch.subterm]
}

/// Returns whether the log that `page` comes from starts with the entries of `series`, and has every entry after them.
fn continues_series(series: &Series, page: &ReadEntriesReply) -> bool {
    let has_last_entry = series.last_epoch.is_some() && page.previous_epoch.map(convert_epoch) == series.last_epoch;
    (get_generation(page) == series.generation || has_last_entry)
        && series.last_index <= page.commit_index
        && page.compacted_index <= series.last_index
}

#[cfg(test)]
mod tests {
    use twinlog_state_machine::CommandEncoder;

    use super::*;

    #[test]
    fn page_that_spans_a_recovery_loses_only_the_times_at_its_mark() {
        let mut part = SeriesPart::new(
            Series { last_index: 5, logical_time: 100, ..Series::default() },
            ReadEntriesReply::default(),
        );
        let [previous_epoch, last_epoch] =
            [1, 7].map(|generation| Some(EntryEpoch { generation, ..Default::default() }));
        let (encoder, mark) = (&mut CommandEncoder::default(), twinlog_state_machine::create_recovery_mark(None, 7, 0));
        let commands = vec![encoder.encode_seal(150), encoder.encode_recovery_mark(&mark), encoder.encode_seal(200)];
        let page =
            ReadEntriesReply { indexes: vec![6, 8, 9], commands, previous_epoch, last_epoch, ..Default::default() };
        part.add_page(page, "").unwrap();
        assert_eq!((part.lost_times, part.generation_times), (vec![Range { start: 150, end: 200 }], vec![(7, 200)]));
    }

    #[test]
    fn each_recovery_between_two_series_has_its_first_lost_index() {
        let first_lost_indexes = [(5, 10), (7, 20), (8, 30), (9, 40)].into();
        let status = ReadEntriesReply { first_lost_indexes, ..Default::default() };
        let part = SeriesPart::new(Series { generation: 9, compacted_index: 35, ..Series::default() }, status);
        let previous = Series { generation: 5, ..Series::default() };
        assert_eq!(Vec::from_iter(part.iterate_compacted_recoveries(&previous)), [(7, 20), (8, 30)]);
        assert_eq!(part.find_first_lost_index(&Series { generation: 8, ..previous }), Some(40));
    }

    #[test]
    fn new_generation_without_a_mark_has_lost_times() {
        let series = Series { last_index: 5, logical_time: 100, ..Series::default() };
        let mut part = SeriesPart::new(series, ReadEntriesReply::default());
        for (index, generations, logical_time) in [(6, [1, 1], 150), (8, [1, 7], 200), (9, [7, 7], 300)] {
            let [previous_epoch, last_epoch] =
                generations.map(|generation| Some(EntryEpoch { generation, ..Default::default() }));
            let (indexes, commands) = (vec![index], vec![CommandEncoder::default().encode_seal(logical_time)]);
            let page = ReadEntriesReply { indexes, commands, previous_epoch, last_epoch, ..Default::default() };
            part.add_page(ReadEntriesReply { last_index: index, ..page }, "").unwrap();
        }
        assert_eq!(part.lost_times, [Range { start: 150, end: 200 }]);
    }
}
