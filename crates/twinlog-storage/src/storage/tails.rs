//! Keeps the tails within their budget, reads them for candidates, and verifies them in a loop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinlog_consensus::{Entries, LogIndex, MonotonicTime, TailKey, TailSpace};

use super::context::Context;
use super::scheduler::IoClass;
use super::timers::Timer;
use crate::codec::decode_entries;
use crate::disk::tail_chain::{Chain, ChainReader};
use crate::disk::{ReadError, ReadErrorKind};
use crate::tails::EntryLocation;
use crate::{Event, JobClass, TailEvent, TailReadError};

/// The deletions within this time share one pass over the tails, and one manifest.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long the links of a chain stay in memory after a read.
const READER_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the manifest. A day has fewer checkpoints, unless they are large enough to reach the budget first.
const MAX_FILE_COUNT: u64 = 50_000;

/// `base_index` is that of the tail when the job started.
pub(super) enum TailCompletion {
    Read { key: TailKey, base_index: LogIndex, reader: Box<ChainReader>, result: Result<Entries, ReadError> },
    Verified { key: TailKey, base_index: LogIndex, result: Result<Option<ReadError>, ReadError> },
    FilesChecked(Vec<(TailKey, LogIndex, Result<(), ReadError>)>),
}

#[derive(Default)]
pub(super) struct TailManager {
    /// Each with the time of its last read.
    readers: BTreeMap<TailKey, (Box<ChainReader>, MonotonicTime)>,
    /// The tails that the current pass of the scrub has not started.
    unverified_keys: Vec<TailKey>,
    is_verifying: bool,
    /// The last report of the file check that had a defective file, and the tails that have been examined for it.
    defective_files: BTreeMap<u64, u64>,
    examined_keys: BTreeSet<TailKey>,
    is_checking_files: bool,
}

/// Returns the disk space that tails may take. They leave the replicas as much again as `min_free_disk_bytes`.
pub(super) fn compute_budget_bytes(context: &Context, lacks_space: bool) -> u64 {
    let config = &context.disk.config;
    let share_bytes = context.space.get_capacity_bytes() / 100 * config.tail_disk_percent;
    let unused_bytes =
        context.replicas.tails.get_stored_bytes().saturating_add_signed(context.space.get_usable_bytes());
    if lacks_space { 0 } else { share_bytes.min(unused_bytes.saturating_sub(config.min_free_disk_bytes)) }
}

pub(super) fn classify_space(context: &Context, lacks_space: bool) -> TailSpace {
    let (tails, budget_bytes) = (&context.replicas.tails, compute_budget_bytes(context, lacks_space));
    let has_reached = |eighths: u64| {
        tails.get_stored_bytes() >= budget_bytes / 8 * eighths
            || tails.get_manifest().files.len() as u64 >= MAX_FILE_COUNT / 8 * eighths
    };
    if !has_reached(7) {
        TailSpace::Available
    } else if has_reached(8) {
        TailSpace::Exhausted
    } else {
        TailSpace::Low
    }
}

impl TailManager {
    pub fn start_due_jobs(&mut self, context: &mut Context, lacks_space: bool) {
        if context.timers.has_expired(Timer::TailCheck) {
            self.readers.retain(|_, (_, read_at)| context.timers.get_time() < *read_at + READER_TIMEOUT);
            free_space(context, lacks_space);
        }
        if context.replicas.tails.is_empty() && self.readers.is_empty() {
            return;
        }
        context.timers.ensure_started(Timer::TailCheck, CHECK_INTERVAL);
        if !self.is_checking_files {
            self.check_defective_files(context);
        }
        if !self.is_verifying && context.disk.config.scrub_bytes_per_second > 0 {
            self.continue_scrub(context);
        }
    }

    /// Finds the tails that have a part in a defective file. The others stay complete, although their chains span it.
    fn check_defective_files(&mut self, context: &mut Context) {
        let file_sizes = context.requests.take_defective_tail_files();
        if file_sizes.is_empty() {
            return;
        }
        if self.defective_files != file_sizes {
            (self.defective_files, self.examined_keys) = (file_sizes.clone(), BTreeSet::new());
        }
        let tails = &context.replicas.tails;
        let spanning_chains =
            tails.iterate_chains().filter(|(_, chain)| file_sizes.range(chain.get_file_ids()).next().is_some());
        let new_keys = spanning_chains.map(|(key, _)| key).filter(|key| !self.examined_keys.contains(key));
        let chains = Vec::from_iter(new_keys.filter_map(|key| Some((key, tails.find_chain(key)?))));
        self.is_checking_files = !chains.is_empty();
        if self.is_checking_files {
            context.jobs.start_job(JobClass::Background, "check tail files", move |disk| {
                let check_chain = |(key, (base_index, chain)): (_, (_, Chain))| {
                    (key, base_index, chain.check_file_sizes(disk, &file_sizes))
                };
                TailCompletion::FilesChecked(chains.into_iter().map(check_chain).collect())
            });
        }
    }

    fn continue_scrub(&mut self, context: &mut Context) {
        if context.timers.has_expired(Timer::TailScrub) {
            self.unverified_keys = context.replicas.tails.iterate_chains().map(|(key, _)| key).collect();
        }
        while let Some(key) = self.unverified_keys.pop() {
            if let Some((base_index, chain)) = context.replicas.tails.find_chain(key) {
                self.is_verifying = true;
                return context.jobs.start_paced_job(IoClass::Scrub, "scrub tail", move |disk| async move {
                    TailCompletion::Verified { key, base_index, result: chain.verify(&disk).await }
                });
            }
        }
        context.timers.ensure_started(Timer::TailScrub, context.disk.config.scrub_interval.max(CHECK_INTERVAL));
    }

    pub fn start_read(&mut self, context: &mut Context, key: TailKey, first_index: LogIndex, max_bytes: u64) {
        let result = match context.replicas.tails.locate_entry(key, first_index) {
            None => Err(TailReadError::Transient),
            Some(EntryLocation::Memory(bytes)) => {
                let entries =
                    decode_entries(&bytes).filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.index < first_index));
                entries.collect::<Result<_, _>>().map_err(|_| TailReadError::Corrupt)
            }
            Some(EntryLocation::Disk { base_index, chain }) => {
                let cached = self.readers.remove(&key).filter(|(reader, _)| reader.get_chain() == chain);
                let mut reader = cached.map_or_else(|| Box::new(ChainReader::new(chain)), |(reader, _)| reader);
                context.timers.request_poll();
                return context.jobs.start_job(JobClass::Read, "read tail", move |disk| {
                    let result = reader.read_entries(disk, first_index, max_bytes);
                    TailCompletion::Read { key, base_index, reader, result }
                });
            }
        };
        context.events.push_back(Event::Tail(TailEvent::EntriesRead { key, result }));
    }

    pub fn complete_job(&mut self, context: &mut Context, completion: TailCompletion) {
        match completion {
            TailCompletion::Read { key, base_index, reader, result } => {
                self.readers.insert(key, (reader, context.timers.get_time()));
                let result = match result {
                    Ok(entries) if entries.is_empty() => Err(TailReadError::Transient),
                    result => result.map_err(|error| classify_error(context, key, base_index, &error)),
                };
                context.events.push_back(Event::Tail(TailEvent::EntriesRead { key, result }));
            }
            TailCompletion::Verified { key, base_index, result } => {
                self.is_verifying = false;
                if let Ok(Some(error)) = &result {
                    tracing::warn!(group_id = %key.group_id, %error, "a tail is corrupt, and its parity corrects that");
                    context.counters.detected_corruption += 1;
                    context.events.push_back(Event::Tail(TailEvent::Degraded(key)));
                }
                report_check_result(context, key, base_index, result.map(drop));
            }
            TailCompletion::FilesChecked(results) => {
                self.is_checking_files = false;
                for (key, base_index, result) in results {
                    self.examined_keys.extend(report_check_result(context, key, base_index, result).then_some(key));
                }
            }
        }
    }
}

/// Reports a failed check of the tail of `key` to its owner. Returns false if a repeat could have another result.
fn report_check_result(
    context: &mut Context,
    key: TailKey,
    base_index: LogIndex,
    result: Result<(), ReadError>,
) -> bool {
    let result = result.map_err(|error| classify_error(context, key, base_index, &error));
    match result {
        Err(TailReadError::Corrupt) => context.events.push_back(Event::Tail(TailEvent::Corrupt(key))),
        Err(TailReadError::Unreadable) => context.events.push_back(Event::Tail(TailEvent::Unreadable(key))),
        Err(TailReadError::Transient) | Ok(()) => {}
    }
    matches!(result, Ok(()) | Err(TailReadError::Corrupt))
}

fn classify_error(context: &mut Context, key: TailKey, base_index: LogIndex, error: &ReadError) -> TailReadError {
    let may_be_deleted = context.replicas.tails.find_chain(key).is_none_or(|(index, _)| index > base_index);
    if may_be_deleted || error.kind == ReadErrorKind::Transient {
        return TailReadError::Transient;
    }
    tracing::error!(group_id = %key.group_id, %error, "entries of a tail cannot be read");
    context.counters.detected_corruption += 1;
    if error.kind == ReadErrorKind::Corrupt { TailReadError::Corrupt } else { TailReadError::Unreadable }
}

/// Frees what deletions and trims have left unused. If the space is low, it asks for a trim of the oldest tails.
fn free_space(context: &mut Context, lacks_space: bool) {
    if context.replicas.tails.release_unused_files() {
        context.requests.request_manifest();
    }
    if let Some(garbage) = context.replicas.tails.take_garbage() {
        context.jobs.drop_in_background(garbage);
    }
    let (tails, budget_bytes) = (&context.replicas.tails, compute_budget_bytes(context, lacks_space));
    if classify_space(context, lacks_space) == TailSpace::Available {
        return;
    }
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    for (key, file_id) in tails.list_trimmable_tails() {
        batches.entry(if budget_bytes == 0 { 0 } else { file_id }).or_default().push(key);
    }
    if !batches.is_empty() {
        context.events.push_back(Event::Tail(TailEvent::TrimDue(batches.into_values().collect())));
    }
}
