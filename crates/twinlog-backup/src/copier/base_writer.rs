//! Adds one base file at a time to a partition.

use std::sync::Arc;

use anyhow::{Error, Result};
use futures::{StreamExt, stream};
use twinlog_proto::v1::{self as api, ErrorCode};

use super::base_reader::{BasePart, start_base, start_replacement};
use super::context::CopierContext;
use super::file_budget::FileBudget;
use super::progress::RoundResult;
use super::read_ahead::ReadWindow;
use crate::chain::Chain;
use crate::item::{GroupItems, Item};
use crate::manifest::{Base, ChainKind, GroupManifest, Series};

pub(super) struct BaseWriter {
    context: Arc<CopierContext>,
    chain: Chain,
    /// For each group, the logical time at which this process has last found that a new base would gain nothing.
    skipped_times: Vec<u64>,
    /// The groups that have failed in the last round come last.
    failed_groups: Vec<u32>,
    /// Limits each group to one periodic base, since such a run waits for all that it starts.
    is_single_run: bool,
}

/// One group in one round.
struct GroupRound<'a> {
    group: u32,
    /// As the log files have it.
    series: Series,
    /// Set if the latest base of the series lacks lost keys.
    is_base_incomplete: bool,
    /// The logical time of the last change of any group.
    changed_time: u64,
    manifest: &'a mut GroupManifest,
    skipped_time: &'a mut u64,
    items: Vec<Item>,
    /// The base of `items`, if those lack lost keys.
    incomplete_base: Option<Base>,
    failure: Option<Error>,
}

impl BaseWriter {
    pub fn new(context: Arc<CopierContext>, chain: Chain, is_single_run: bool) -> Self {
        Self { skipped_times: vec![0; chain.groups.len()], context, chain, failed_groups: Vec::new(), is_single_run }
    }

    /// Stores up to one file. Fails only if the store does.
    pub async fn run_round(&mut self) -> Result<RoundResult> {
        let Self { context, chain, skipped_times, failed_groups, is_single_run } = self;
        let _permit = context.file_permits.acquire().await?;
        let previous = context.load_chain(chain).await?;
        // This process's view of the log could be older than the one from which another has started a base.
        let log = context.load_chain(&Chain { kind: ChainKind::Log, ..chain.clone() }).await?.manifest;
        let mut manifest = previous.create_next_manifest();
        let (file_number, budget) = (manifest.file_id.number, FileBudget::new(context.options.max_file_bytes));
        let (mut groups, changed_time) = (Vec::new(), context.progress.borrow().get_catalog().get_changed_time());
        for (((group, log), manifest), skipped_time) in
            log.iterate_groups().zip(&mut manifest.groups).zip(skipped_times)
        {
            let Some(&series) = log.series.last().filter(|series| !series.is_placeholder()) else { continue };
            let is_incomplete = |base: Base| previous.manifest.extension.is_base_incomplete(group, base.first_file);
            let is_base_incomplete = series.select_bases(&manifest.bases).next_back().is_some_and(is_incomplete);
            groups.push(GroupRound {
                group,
                series,
                is_base_incomplete,
                changed_time,
                manifest,
                skipped_time,
                items: Vec::new(),
                incomplete_base: None,
                failure: None,
            });
        }
        groups.sort_by_key(|round| (failed_groups.contains(&round.group), round.manifest.pending_base.is_none()));
        let copies = Vec::from_iter(groups.iter_mut().map(|round| round.run_step(context, file_number, &budget)));
        let read_count = ReadWindow::new(context.progress.borrow().round_trip).get_read_count();
        stream::iter(copies).buffer_unordered(read_count).count().await;
        let (mut result, mut items) = (RoundResult::default(), GroupItems::new());
        for round in groups {
            if *is_single_run && !round.items.is_empty() {
                *round.skipped_time = u64::MAX;
            }
            if let Some(base) = round.incomplete_base {
                tracing::warn!(group = round.group, "the base lacks lost keys, so its restore needs --allow-lost-keys");
                manifest.extension.add_incomplete_base(round.group, base.first_file);
            }
            result.has_backlog |= !round.items.is_empty();
            result.failures.extend(round.failure.map(|error| (round.group, error.context("cannot copy its base"))));
            items.insert(round.group, round.items);
        }
        *failed_groups = result.failures.iter().map(|(group, _)| *group).collect();
        let is_stored = context.append_file(chain, &previous, manifest, items, 0).await?;
        Ok(if is_stored { result } else { RoundResult::create_for_conflict() })
    }
}

impl GroupRound<'_> {
    async fn run_step(&mut self, context: &CopierContext, file_number: u64, budget: &FileBudget) {
        let series = self.series;
        self.manifest.pending_base.take_if(|base| (base.series, base.generation) != (series.number, series.generation));
        if !budget.is_exhausted() {
            self.failure = self.extend_base(context, file_number, budget).await.err();
        }
        // The series has only entries with two copies, so this also shows that a forced recovery cannot undo the base.
        let complete_base =
            self.manifest.pending_base.take_if(|base| base.state_index > 0 && base.commit_index <= series.last_index);
        self.manifest.bases.extend(complete_base);
    }

    async fn extend_base(&mut self, context: &CopierContext, file_number: u64, budget: &FileBudget) -> Result<()> {
        let (client, series) = (context.create_client(self.group), self.series);
        let previous = series.select_bases(&self.manifest.bases).next_back();
        let previous_time = previous.map_or(series.first_unix_ms, |base| base.logical_time).max(*self.skipped_time);
        // The seals that a base causes must not make the next one due.
        let logical_time = series.logical_time.min(self.changed_time);
        let is_due =
            u128::from(logical_time.saturating_sub(previous_time)) >= context.options.base_interval.as_millis();
        let is_required = series.compacted_index > 0 && previous.is_none();
        // Lost entries can come back from a peer, and lost keys can be written again.
        if self.manifest.pending_base.is_none()
            && let Some(previous) = previous.filter(|_| self.is_base_incomplete)
            && !client.read_status(0).await?.has_lost_keys
        {
            self.manifest.pending_base = start_replacement(&client, &series, previous, file_number).await?;
        }
        if self.manifest.pending_base.is_none() && (is_due || is_required) {
            self.manifest.pending_base = start_base(&client, &series, previous, file_number).await?;
            if self.manifest.pending_base.is_none() {
                *self.skipped_time = series.logical_time;
            }
        }
        let Some(base) = self.manifest.pending_base.take_if(|base| base.state_index == 0) else { return Ok(()) };
        let mut part = BasePart { base, items: Vec::new(), allows_lost_keys: is_required, has_lost_keys: false };
        let result = part.read_pages(&client, budget).await;
        // No retry reads lost records, and the log files have them. A base succeeds again once they are trimmed.
        if let Err(error) = &result
            && !is_required
            && error.downcast_ref::<api::Error>().is_some_and(|error| error.code() == ErrorCode::DataDamaged)
        {
            tracing::warn!(group = self.group, problem = format!("{error:#}"), "skipped a periodic base");
            *self.skipped_time = series.logical_time;
            return Ok(());
        }
        if !matches!(result, Ok(false)) {
            if !part.items.is_empty() {
                part.base.last_file = file_number;
            }
            self.incomplete_base = part.has_lost_keys.then_some(part.base);
            (self.manifest.pending_base, self.items) = (Some(part.base), part.items);
        }
        result.map(drop)
    }
}
