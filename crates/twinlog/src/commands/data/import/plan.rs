//! Sorts the appends of a whole input into the batches of each group, which wait in a temporary file.
//!
//! The batches depend only on the records and their groups, so every run of one input sends the same requests.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use prost::Message;
use twinlog_client::limits::MAX_CONDITIONS;
use twinlog_client::{AppendRequest, ClusterMetadata, Condition, Request};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::assembly::BatchSize;
use super::balances::BalanceTracker;
use super::fields::RecordLine;

/// Once the open batches hold this much, all are closed.
const MAX_OPEN_BYTES: usize = 128 << 20;
/// What a record in an open batch takes beside its encoding.
const RECORD_OVERHEAD_BYTES: usize = 32;

/// One request. Concatenating the encodings of several merges them.
#[derive(Message)]
pub struct PlannedBatch {
    /// Each condition requires that the key of an `add` is absent.
    #[prost(message, required, tag = "1")]
    pub request: AppendRequest,
    /// One for each condition.
    #[prost(message, repeated, tag = "2")]
    pub new_balances: Vec<NewBalance>,
    #[prost(uint64, tag = "3")]
    pub first_line_number: u64,
}

/// The first `add` of a key.
#[derive(Message)]
pub struct NewBalance {
    #[prost(uint32, tag = "1")]
    pub record_index: u32,
    /// Set for an opening balance, which leaves an existing key alone. An exported record replaces that.
    #[prost(uint64, optional, tag = "2")]
    pub opening_line_number: Option<u64>,
}

/// What an input holds.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct InputTotals {
    pub record_count: u64,
    pub opening_balance_count: u64,
    pub opening_balance_sum: i128,
}

pub struct Plan {
    pub totals: InputTotals,
    /// Covers each append and its group.
    hasher: Xxh3,
    file: File,
    file_bytes: u64,
    /// The positions of each group's batches in `file`, in order.
    batch_ranges: Vec<Vec<Range<u64>>>,
}

impl Plan {
    pub fn get_checksum(&self) -> u128 {
        self.hasher.digest128()
    }

    /// Returns the groups that get records.
    pub fn list_groups(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.batch_ranges).filter(|(_, ranges)| !ranges.is_empty()).map(|(group, _)| group)
    }

    pub fn read_batches(&self, group: u32) -> impl Iterator<Item = anyhow::Result<PlannedBatch>> {
        self.batch_ranges[group as usize].iter().map(|range| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            self.file.read_exact_at(&mut bytes, range.start).with_context(describe_file_error)?;
            Ok(PlannedBatch::decode(Bytes::from(bytes))?)
        })
    }
}

fn describe_file_error() -> String {
    format!("cannot keep the records in a file in {}: set TMPDIR to another directory", std::env::temp_dir().display())
}

#[derive(Clone, Default)]
struct OpenBatch {
    encoding: Vec<u8>,
    size: BatchSize,
    condition_count: usize,
    key_hashes: Vec<u64>,
    /// Unlike the length of `encoding`, this does not depend on line numbers.
    memory_bytes: usize,
}

pub struct Planner {
    plan: Plan,
    metadata: Arc<ClusterMetadata>,
    balances: BalanceTracker,
    /// By group.
    open_batches: Vec<OpenBatch>,
    open_bytes: usize,
}

impl Planner {
    pub fn new(metadata: Arc<ClusterMetadata>, run_id: &str) -> anyhow::Result<Self> {
        let group_count = metadata.groups.len();
        let plan = Plan {
            totals: InputTotals::default(),
            hasher: Xxh3::with_seed(xxh3_64_with_seed(run_id.as_bytes(), 0)),
            file: tempfile::tempfile().with_context(describe_file_error)?,
            file_bytes: 0,
            batch_ranges: vec![Vec::new(); group_count],
        };
        let open_batches = vec![OpenBatch::default(); group_count];
        Ok(Self { plan, metadata, balances: BalanceTracker::default(), open_batches, open_bytes: 0 })
    }

    /// Validates one append, and adds it to a batch of `group`.
    pub fn add_append(&mut self, group: u32, lines: &mut Vec<RecordLine>) -> anyhow::Result<()> {
        let (size, line_number) = (BatchSize::measure_lines(lines), lines[0].end.line_count);
        let key_hashes: Vec<_> = lines.iter().map(|line| xxh3_64_with_seed(&line.record.key, group.into())).collect();
        for (line, key_hash) in lines.iter().zip(&key_hashes).filter(|(line, _)| line.record.add.is_some()) {
            self.balances.check_opening_balance(*key_hash, line)?;
        }
        let (request, mut new_balances) = self.build_request(group, lines, &key_hashes);
        let request = self.validate_request(request).with_context(|| format!("line {line_number} is invalid"))?;

        let batch = &self.open_batches[group as usize];
        // A condition does not see the earlier records of its own request.
        let has_key = |balance: &NewBalance| batch.key_hashes.contains(&key_hashes[balance.record_index as usize]);
        if batch.size.is_full()
            || !batch.size.can_add(size)
            || batch.condition_count + new_balances.len() > MAX_CONDITIONS
            || new_balances.iter().any(has_key)
        {
            self.close_batch(group as usize)?;
        }

        let batch = &mut self.open_batches[group as usize];
        new_balances.iter_mut().for_each(|balance| balance.record_index += batch.size.record_count as u32);
        batch.condition_count += new_balances.len();
        batch.size.add_size(size);
        batch.key_hashes.extend(key_hashes);
        let (start, request_bytes) = (batch.encoding.len(), request.encoded_len());
        let first_line_number = if start == 0 { line_number } else { 0 };
        PlannedBatch { request, new_balances, first_line_number }.encode(&mut batch.encoding)?;
        // The request is the first field: its tag, its length and its bytes.
        let field_bytes = 1 + prost::length_delimiter_len(request_bytes) + request_bytes;
        self.plan.hasher.update(&batch.encoding[start..][..field_bytes]);

        let memory_bytes = field_bytes + size.record_count * RECORD_OVERHEAD_BYTES;
        batch.memory_bytes += memory_bytes;
        self.open_bytes += memory_bytes;
        if self.open_bytes >= MAX_OPEN_BYTES { self.close_batches() } else { Ok(()) }
    }

    pub fn finish_plan(mut self) -> anyhow::Result<Plan> {
        self.close_batches()?;
        Ok(self.plan)
    }

    fn build_request(
        &mut self,
        group: u32,
        lines: &mut Vec<RecordLine>,
        key_hashes: &[u64],
    ) -> (AppendRequest, Vec<NewBalance>) {
        let mut request = AppendRequest { group: Some(group), ..AppendRequest::default() };
        let (mut new_balances, totals) = (Vec::new(), &mut self.plan.totals);
        for (record_index, mut line) in lines.drain(..).enumerate() {
            let opening_line_number = line.record.add.map(|_| line.end.line_count);
            if let Some(change) = line.record.add {
                totals.opening_balance_count += 1;
                totals.opening_balance_sum += i128::from(change.delta);
            }
            let key_hash = key_hashes[record_index];
            let may_require_absence =
                || new_balances.len() < MAX_CONDITIONS && !key_hashes[..record_index].contains(&key_hash);
            let is_first_change = self.balances.restore_change(key_hash, &mut line, may_require_absence);
            if is_first_change || opening_line_number.is_some() {
                request.conditions.push(Condition::require_absent(line.record.key.clone()));
                new_balances.push(NewBalance { record_index: record_index as u32, opening_line_number });
            }
            request.records.push(line.record);
            totals.record_count += 1;
        }
        (request, new_balances)
    }

    fn validate_request(&self, request: AppendRequest) -> anyhow::Result<AppendRequest> {
        let request = Request::Append(request);
        request.validate_and_resolve_group(&self.metadata).map_err(|error| anyhow!(error.message))?;
        let Request::Append(request) = request else { unreachable!("the request is an append") };
        Ok(request)
    }

    fn close_batches(&mut self) -> anyhow::Result<()> {
        (0..self.open_batches.len()).try_for_each(|group_index| self.close_batch(group_index))
    }

    fn close_batch(&mut self, group_index: usize) -> anyhow::Result<()> {
        let (batch, plan) = (std::mem::take(&mut self.open_batches[group_index]), &mut self.plan);
        if !batch.encoding.is_empty() {
            plan.file.write_all(&batch.encoding).with_context(describe_file_error)?;
            let start = plan.file_bytes;
            plan.file_bytes += batch.encoding.len() as u64;
            plan.batch_ranges[group_index].push(start..plan.file_bytes);
            self.open_bytes -= batch.memory_bytes;
        }
        Ok(())
    }
}
