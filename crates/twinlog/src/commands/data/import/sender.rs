//! Appends the batches of a plan: those of one group in order, and many groups at once.
//!
//! The idempotency key of a request names the plan and the batch, so the cluster itself knows what any run has done.

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use twinlog_client::{Client, ErrorCode};

use super::plan::{Plan, PlannedBatch};

const CONCURRENT_GROUP_COUNT: usize = 64;

/// What a run has done with the records of its input.
#[derive(Default, serde::Serialize)]
pub struct ImportOutcome {
    pub appended_count: u64,
    pub already_imported_count: u64,
    /// The opening balances that were left out, because their keys exist.
    pub existing_key_count: u64,
    pub first_existing_key_line: Option<u64>,
    /// The lowest `copies` of any batch.
    pub copies: Option<u32>,
}

impl ImportOutcome {
    fn add_outcome(&mut self, other: Self) {
        self.appended_count += other.appended_count;
        self.already_imported_count += other.already_imported_count;
        self.existing_key_count += other.existing_key_count;
        self.first_existing_key_line =
            self.first_existing_key_line.into_iter().chain(other.first_existing_key_line).min();
        self.copies = self.copies.into_iter().chain(other.copies).min();
    }
}

/// The progress bar is drawn only if standard error is a terminal.
pub async fn send_plan(client: &Client, plan: &Plan, min_copies: u32) -> anyhow::Result<ImportOutcome> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} records, {per_sec}, {eta} left")?;
    let progress = ProgressBar::new(plan.totals.record_count).with_style(style);
    let checksum = plan.get_checksum();
    let send_group = async |group| {
        let mut sender = GroupSender { client, min_copies, generation: 0, outcome: ImportOutcome::default() };
        for (batch_index, batch) in plan.read_batches(group).enumerate() {
            let batch = batch?;
            let (record_count, line_number) = (batch.request.records.len(), batch.first_line_number);
            let result = sender.send_batch(batch, format!("import-{checksum:032x}-{batch_index}")).await;
            result.with_context(|| format!("group {group}, from line {line_number}"))?;
            progress.inc(record_count as u64);
        }
        anyhow::Ok(sender.outcome)
    };
    let describe_progress = || format!("stopped after {} of {} records", progress.position(), plan.totals.record_count);
    let mut outcomes = stream::iter(plan.list_groups()).map(send_group).buffer_unordered(CONCURRENT_GROUP_COUNT);
    let mut total = ImportOutcome::default();
    while let Some(outcome) = outcomes.try_next().await.with_context(describe_progress)? {
        total.add_outcome(outcome);
    }
    progress.finish_and_clear();
    Ok(total)
}

struct GroupSender<'a> {
    client: &'a Client,
    min_copies: u32,
    /// That of the previous batch, or 0. A forced recovery may lose that batch, and no later one may leave a gap.
    generation: u64,
    outcome: ImportOutcome,
}

impl GroupSender<'_> {
    /// A failed condition is logged under its idempotency key, so every run makes the same attempts.
    async fn send_batch(&mut self, mut batch: PlannedBatch, batch_name: String) -> anyhow::Result<()> {
        (batch.request.min_copies, batch.request.generation) = (self.min_copies, self.generation);
        while !batch.request.records.is_empty() {
            batch.request.idempotency_key = format!("{batch_name}-{}", batch.new_balances.len()).into();
            match self.client.append(batch.request.clone()).await {
                Ok(reply) => {
                    self.generation = reply.header.unwrap_or_default().generation;
                    let mut outcome = ImportOutcome { copies: Some(reply.copies), ..ImportOutcome::default() };
                    let count = if reply.deduplicated {
                        &mut outcome.already_imported_count
                    } else {
                        &mut outcome.appended_count
                    };
                    *count = batch.request.records.len() as u64;
                    self.outcome.add_outcome(outcome);
                    break;
                }
                Err(error) if error.code() == ErrorCode::ConditionFailed => {
                    self.handle_existing_key(&mut batch, error.failed_index as usize)?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Removes the condition `condition_index`. Its record is dropped if it is an opening balance, and otherwise
    /// sets the balance.
    fn handle_existing_key(&mut self, batch: &mut PlannedBatch, condition_index: usize) -> anyhow::Result<()> {
        if condition_index >= batch.new_balances.len() {
            bail!("the node has refused condition {condition_index} of {}", batch.new_balances.len());
        }
        batch.request.conditions.remove(condition_index);
        let balance = batch.new_balances.remove(condition_index);
        let record_index = balance.record_index as usize;
        if balance.opening_line_number.is_some() {
            batch.request.records.remove(record_index);
            batch.new_balances[condition_index..].iter_mut().for_each(|balance| balance.record_index -= 1);
            let first_existing_key_line = balance.opening_line_number;
            self.outcome.add_outcome(ImportOutcome {
                existing_key_count: 1,
                first_existing_key_line,
                ..ImportOutcome::default()
            });
        } else if let Some(change) = batch.request.records[record_index].add.take() {
            batch.request.records[record_index].value = change.delta.to_string().into();
        }
        Ok(())
    }
}
