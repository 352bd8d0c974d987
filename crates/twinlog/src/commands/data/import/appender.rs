//! Appends batches one after the other, each exactly once over all runs that share a progress file.
//!
//! A batch is recorded with its producer ID and sequence before it is sent. After an interruption it is sent again
//! with those, and the group deduplicates it.

use std::time::{Duration, Instant};

use anyhow::Context;
use twinlog_client::{
    AppendRequest, Client, Condition, Error, ErrorCode, GetRequest, NewRecord, Record, ScanReply, ScanRequest,
};

use super::input::Batch;
use super::progress::{PendingBatch, Progress, ProgressFile};
use crate::commands::data::range_reader::{RangeArguments, RangeReader};

/// After this long without an append, a run asks for the end of the log again. That keeps a search of the log short.
const OFFSET_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const FORCED_RECOVERY_ADVICE: &str = "the group had a forced recovery, which may have lost appended lines: compare the \
                                      group with the input, and append what it lacks with --restart";

/// What one run has appended.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct AppendedRecords {
    pub record_count: u64,
    pub first_offset: Option<u64>,
    /// The lowest `copies` of any batch.
    pub copies: Option<u32>,
}

pub struct BatchAppender {
    client: Client,
    /// The fields of each request other than its records, generation and producer.
    template: AppendRequest,
    file: ProgressFile,
    progress: Progress,
    producer_id: String,
    producer_start_index: u64,
    last_sequence: u64,
    appended: AppendedRecords,
    last_append_time: Instant,
}

impl BatchAppender {
    pub fn new(client: Client, template: AppendRequest, file: ProgressFile, progress: Progress) -> Self {
        let (producer_id, appended) = (create_producer_id(), AppendedRecords::default());
        Self {
            client,
            template,
            file,
            progress,
            producer_id,
            producer_start_index: 0,
            last_sequence: 0,
            appended,
            last_append_time: Instant::now(),
        }
    }

    pub fn get_progress(&self) -> &Progress {
        &self.progress
    }

    pub fn get_appended_records(&self) -> AppendedRecords {
        self.appended
    }

    /// Appends the batch that follows the appended lines. It must be the pending batch if there is one.
    pub async fn append_batch(&mut self, batch: &Batch) -> anyhow::Result<()> {
        if let Some(pending) = self.progress.pending.clone()
            && self.send_batch(batch, pending, Attempt::Repeated).await?
        {
            return Ok(());
        }
        if self.last_append_time.elapsed() >= OFFSET_REFRESH_INTERVAL {
            self.progress.min_next_offset = get_log_end(&self.client, self.get_group()).await?.offset;
        }
        // The first attempt finds the producer expired if the input has paused for long. The second may lack a start index.
        for _ in 0..3 {
            self.last_sequence += 1;
            let pending = PendingBatch {
                end: batch.end,
                producer_id: self.producer_id.clone(),
                sequence: self.last_sequence,
                start_index: self.producer_start_index,
            };
            self.file.save_progress(&Progress { pending: Some(pending.clone()), ..self.progress.clone() })?;
            self.progress.pending = Some(pending.clone());
            if self.send_batch(batch, pending, Attempt::First).await? {
                return Ok(());
            }
        }
        anyhow::bail!("not applied: the group has expired a new producer ID")
    }

    /// Returns true if `batch` is appended, and false if it never will be as `pending`, but can be with other fields.
    async fn send_batch(&mut self, batch: &Batch, pending: PendingBatch, attempt: Attempt) -> anyhow::Result<bool> {
        let request = AppendRequest {
            records: batch.records.clone(),
            producer_id: pending.producer_id.clone(),
            sequence: pending.sequence,
            confirmed_sequence: pending.sequence - 1,
            producer_start_index: pending.start_index,
            generation: self.progress.generation,
            ..self.template.clone()
        };
        let error = match self.client.append(request).await {
            Ok(reply) => {
                self.record_append(batch, reply.first_offset, reply.copies);
                return Ok(true);
            }
            Err(error) => error,
        };
        // Unless it is logged, an error says nothing about the attempts of an earlier run.
        let is_refused = error.is_logged_in_generation() || (attempt == Attempt::First && error.is_not_applied());
        // A request for one copy gets this only as the committed result of its sequence. It lacks `logged` because a forced
        // recovery could apply an earlier attempt instead, but that ends the import, and also loses every later batch.
        let is_refused = is_refused || (error.code() == ErrorCode::InsufficientCopies && self.template.min_copies < 2);
        if is_refused {
            self.progress.pending = None;
        }
        if error.code() == ErrorCode::ProducerExpired || error.producer_start_index > 0 {
            (self.producer_id, self.last_sequence) = (create_producer_id(), 0);
            self.producer_start_index = self.producer_start_index.max(error.producer_start_index);
            let is_expired = error.code() == ErrorCode::ProducerExpired;
            if is_refused || (is_expired && (error.is_not_applied() || self.has_expired_after_refusal(pending).await?))
            {
                self.progress.pending = None;
                return Ok(false);
            }
            return self.search_log(batch).await;
        }
        match error.code() {
            ErrorCode::GenerationMismatch => Err(error).context(FORCED_RECOVERY_ADVICE),
            _ if is_refused && attempt == Attempt::Repeated => Ok(false),
            _ => Err(error.into()),
        }
    }

    /// Returns whether the expiry of the producer shows that the result of `pending` was a refusal. Its end marker then
    /// also exists for the complement of that sequence.
    async fn has_expired_after_refusal(&self, pending: PendingBatch) -> Result<bool, Error> {
        let request = AppendRequest {
            group: self.template.group,
            conditions: vec![Condition::require_next_offset(u64::MAX)],
            producer_id: pending.producer_id,
            sequence: u64::MAX,
            confirmed_sequence: !pending.sequence,
            producer_start_index: pending.start_index,
            generation: self.progress.generation,
            ..AppendRequest::new([NewRecord::put("", "")])
        };
        match self.client.append(request).await {
            Err(error) if error.code() == ErrorCode::ProducerExpired => Ok(error.is_not_applied()),
            Err(error) if error.code() != ErrorCode::DataDamaged => Err(error),
            _ => Ok(false),
        }
    }

    /// Returns whether the log holds `batch`. An expired producer appends nothing more, so that answer is final.
    async fn search_log(&mut self, batch: &Batch) -> anyhow::Result<bool> {
        let range = RangeArguments {
            group: self.get_group(),
            from: Some(self.progress.min_next_offset),
            to: None,
            count: None,
            generation: Some(self.progress.generation),
        };
        let search =
            async { find_records(RangeReader::start(self.client.clone(), &range).await?, &batch.records).await };
        let location = search
            .await
            .context("outcome unknown: the producer ID has expired, and the log cannot be searched for these lines")?;
        match location {
            Some((_, copies)) if copies < self.template.min_copies => {
                anyhow::bail!("they are appended with {copies} copy, but --min-copies is {}", self.template.min_copies)
            }
            Some((first_offset, copies)) => self.record_append(batch, first_offset, copies),
            None => self.progress.pending = None,
        }
        Ok(location.is_some())
    }

    fn get_group(&self) -> u32 {
        self.template.group.unwrap_or_default()
    }

    fn record_append(&mut self, batch: &Batch, first_offset: u64, copies: u32) {
        let record_count = batch.records.len() as u64;
        self.progress.appended = batch.end;
        self.progress.min_next_offset = first_offset + record_count;
        self.progress.pending = None;
        self.last_append_time = Instant::now();
        self.appended.record_count += record_count;
        self.appended.first_offset.get_or_insert(first_offset);
        self.appended.copies = Some(self.appended.copies.map_or(copies, |lowest| lowest.min(copies)));
    }

    /// Fails if a forced recovery may have lost appended lines.
    pub async fn check_generation(&self) -> anyhow::Result<()> {
        let (group, expected_generation) = (self.get_group(), self.progress.generation);
        let generation = get_log_end(&self.client, group).await?.generation;
        anyhow::ensure!(
            generation == expected_generation,
            "group {group} is in generation {generation}, not {expected_generation}: {FORCED_RECOVERY_ADVICE}"
        );
        Ok(())
    }

    /// Fails if the lines of earlier runs lack a required second copy. A batch of this run would have proved that copy.
    pub async fn check_earlier_copies(&self) -> anyhow::Result<()> {
        if self.template.min_copies == 2 && self.appended.copies.is_none() && self.progress.appended.line_count > 0 {
            let two_copy_offset = scan_first_key(&self.client, self.get_group()).await?.two_copy_offset;
            anyhow::ensure!(
                two_copy_offset >= self.progress.min_next_offset,
                "they are appended with 1 copy, but --min-copies is 2"
            );
        }
        Ok(())
    }

    /// Ends a run that has appended its whole input.
    pub fn finish_run(self, is_resumable: bool) -> anyhow::Result<()> {
        if !is_resumable {
            return self.file.delete_file();
        }
        self.file.save_progress(&self.progress)?;
        self.file.mark_ended()
    }

    /// Ends a run before the end of its input. Returns whether it has left something to continue.
    pub fn suspend_run(self) -> anyhow::Result<bool> {
        let has_progress = self.progress.appended.line_count > 0 || self.progress.pending.is_some();
        if has_progress {
            self.file.save_progress(&self.progress)?;
        } else {
            self.file.delete_file()?;
        }
        Ok(has_progress)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    First,
    /// An earlier run may have sent the batch.
    Repeated,
}

/// The next offset of a group, and the generation to which it belongs.
pub struct LogEnd {
    pub generation: u64,
    pub offset: u64,
}

pub async fn get_log_end(client: &Client, group: u32) -> Result<LogEnd, Error> {
    // Any get reveals both, and unlike a read it cannot be overtaken by a trim. It fails if absent keys count as lost.
    let (header, offset) = match client.get(GetRequest { group: Some(group), ..GetRequest::new(["\0"]) }).await {
        Ok(reply) => (reply.header, reply.end_offset),
        Err(error) if error.code() == ErrorCode::DataDamaged => {
            let reply = scan_first_key(client, group).await?;
            (reply.header, reply.end_offset)
        }
        Err(error) => return Err(error),
    };
    Ok(LogEnd { generation: header.unwrap_or_default().generation, offset })
}

/// Returns a page that has the offsets of the log. Neither a trim nor a lost key fails it.
async fn scan_first_key(client: &Client, group: u32) -> Result<ScanReply, Error> {
    client.scan(ScanRequest { group, max_records: 1, allow_lost_keys: true, ..Default::default() }).await
}

fn create_producer_id() -> String {
    format!("import-{:032x}", rand::random::<u128>())
}

/// Returns the first offset and the copies of the first append of `reader` that consists of `expected_records`.
async fn find_records(mut reader: RangeReader, expected_records: &[NewRecord]) -> anyhow::Result<Option<(u64, u32)>> {
    // `None` once the current append has differed.
    let mut remaining_records = Some(expected_records);
    while let Some(page) = reader.read_page().await? {
        for record in &page.records {
            let expected = remaining_records.and_then(<[_]>::split_first);
            remaining_records = expected.filter(|(first, _)| is_same_record(first, record)).map(|(_, rest)| rest);
            if record.last_in_append && remaining_records.replace(expected_records).is_some_and(<[_]>::is_empty) {
                let copies = if record.offset < page.two_copy_offset { 2 } else { 1 };
                return Ok(Some((record.offset + 1 - expected_records.len() as u64, copies)));
            }
        }
    }
    Ok(None)
}

fn is_same_record(sent: &NewRecord, logged: &Record) -> bool {
    (&sent.key, &sent.value, sent.tombstone, sent.expires, &sent.headers, None)
        == (&logged.key, &logged.value, logged.tombstone, logged.expires, &logged.headers, logged.delta)
}
