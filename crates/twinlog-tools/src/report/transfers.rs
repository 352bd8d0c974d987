//! The figures of credits, expiries and trial balances. The first two come from the timestamps in the logs.

use std::{collections::BTreeMap, fmt};

use rayon::prelude::*;
use serde::Serialize;
use twinlog_client::TrialBalance;

use super::{
    latency::{LatencyRecorder, LatencySummary},
    totals::{PHASE_NAMES, Phases},
};
use crate::history::{CreditMatches, History, LedgerEvent, Outcome, SnapshotRecord};

/// A backlog is gone once no pending credit is this old.
const BACKLOG_AGE_MS: usize = 100;

#[derive(Clone, Debug, Serialize)]
pub struct TransferReport {
    /// From the logging of a debit to that of its credit in another group, by the phase of the debit.
    pub credits: BTreeMap<&'static str, LatencySummary>,
    pub max_pending_credits: u64,
    /// For each fault, the time from the pairing of all groups to the end of the backlog.
    pub backlog_clear_ms: Vec<Option<usize>>,
    /// From the deadline of a hold to its expiry.
    pub expiries: LatencySummary,
    /// The last one follows the load.
    pub trial_balances: Vec<TrialBalanceReport>,
    pub snapshot_errors: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct TrialBalanceReport {
    pub at_s: f64,
    pub duration_s: f64,
    pub account_count: u64,
    pub balance_sum: i128,
    pub held_sum: i128,
    pub rejected_sum: i128,
    pub in_transit_sum: i128,
    pub total: i128,
}

#[derive(Default)]
struct CreditTotals {
    phases: [LatencyRecorder; PHASE_NAMES.len()],
    expiries: LatencyRecorder,
    /// By the millisecond of the run.
    timeline: Vec<Millisecond>,
}

#[derive(Clone, Copy, Default)]
struct Millisecond {
    /// The debits minus the applied credits.
    pending_change: i64,
    /// When the last credit of this millisecond's debits was applied.
    last_credit_ms: usize,
}

impl CreditTotals {
    fn get_millisecond(&mut self, time_ms: usize) -> &mut Millisecond {
        self.timeline.resize(self.timeline.len().max(time_ms + 1), Millisecond::default());
        &mut self.timeline[time_ms]
    }

    fn add_group(mut self, history: &History, credits: &CreditMatches<'_>, phases: &Phases, group: u32) -> Self {
        for (index, record) in history.groups[group as usize].ledger.iter().enumerate() {
            if let LedgerEvent::Expired(hold) = record.event {
                self.expiries
                    .record_latency(Outcome::Succeeded, record.timestamp_ms.saturating_sub(hold.deadline_ms) * 1000);
            }
            let Some(credit) = credits.find_credit(group, index) else { continue };
            let debit_ms = record.timestamp_ms.saturating_sub(history.settings.start_unix_ms);
            let latency_ms = credit.timestamp_ms.saturating_sub(record.timestamp_ms);
            let credit_ms = (debit_ms + latency_ms) as usize;
            self.get_millisecond(credit_ms).pending_change -= 1;
            self.get_millisecond(debit_ms as usize)
                .merge_from(Millisecond { pending_change: 1, last_credit_ms: credit_ms });
            if debit_ms * 1000 >= history.workload.get_time_us(0.0) {
                self.phases[phases.find_index(debit_ms * 1000)].record_latency(Outcome::Succeeded, latency_ms * 1000);
            }
        }
        self
    }

    fn merge_with(mut self, other: Self) -> Self {
        self.phases
            .iter_mut()
            .zip(&other.phases)
            .for_each(|(recorder, other_recorder)| recorder.merge_from(other_recorder));
        self.expiries.merge_from(&other.expiries);
        for (time_ms, millisecond) in other.timeline.into_iter().enumerate() {
            self.get_millisecond(time_ms).merge_from(millisecond);
        }
        self
    }
}

impl Millisecond {
    fn merge_from(&mut self, other: Self) {
        self.pending_change += other.pending_change;
        self.last_credit_ms = self.last_credit_ms.max(other.last_credit_ms);
    }
}

impl TransferReport {
    pub(super) fn build_report(history: &History, phases: &Phases) -> Self {
        let credits = CreditMatches::new(&history.groups);
        let totals = (0..history.groups.len() as u32)
            .into_par_iter()
            .with_min_len(64)
            .fold(CreditTotals::default, |totals, group| totals.add_group(history, &credits, phases, group))
            .reduce(CreditTotals::default, CreditTotals::merge_with);
        let accumulate = |sum: &mut Millisecond, millisecond: &Millisecond| {
            sum.merge_from(*millisecond);
            Some(*sum)
        };
        let sums: Vec<_> = totals.timeline.iter().scan(Millisecond::default(), accumulate).collect();
        let is_clear = |time_ms: usize| {
            sums.get(time_ms.saturating_sub(BACKLOG_AGE_MS)).is_none_or(|sum| sum.last_credit_ms <= time_ms)
        };
        let summaries = PHASE_NAMES.into_iter().zip(totals.phases.iter().map(LatencyRecorder::build_summary));
        Self {
            credits: summaries.filter(|(_, summary)| summary.offered > 0).collect(),
            max_pending_credits: sums.iter().map(|sum| sum.pending_change.unsigned_abs()).max().unwrap_or(0),
            backlog_clear_ms: history
                .faults
                .iter()
                .map(|fault| (fault.restored_us? as usize / 1000..).position(is_clear))
                .collect(),
            expiries: totals.expiries.build_summary(),
            trial_balances: history
                .snapshots
                .iter()
                .flatten()
                .map(|snapshot| describe_snapshot(history, snapshot))
                .collect(),
            snapshot_errors: history.snapshots.iter().filter_map(|snapshot| snapshot.as_ref().err().cloned()).collect(),
        }
    }
}

fn describe_snapshot(history: &History, snapshot: &SnapshotRecord) -> TrialBalanceReport {
    let [balance_sum, held_sum, rejected_sum, in_transit_sum] = snapshot.sums;
    TrialBalanceReport {
        at_s: snapshot.span_us.start as f64 / 1e6 - history.workload.warmup_s,
        duration_s: (snapshot.span_us.end - snapshot.span_us.start) as f64 / 1e6,
        account_count: snapshot.account_count,
        balance_sum,
        held_sum,
        rejected_sum,
        in_transit_sum,
        total: snapshot.sums.iter().sum(),
    }
}

impl fmt::Display for TransferReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, LatencySummary { offered, p50_ms, p99_ms, max_ms, .. }) in &self.credits {
            writeln!(
                formatter,
                "credits, {name}: {offered} applied after p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, max {max_ms:.0} ms"
            )?;
        }
        write!(formatter, "at most {} credits pending", self.max_pending_credits)?;
        for duration_ms in self.backlog_clear_ms.iter().flatten() {
            write!(formatter, "; no backlog {duration_ms} ms after the pairing")?;
        }
        write!(
            formatter,
            "\n{} holds expired, at most {:.0} ms after their deadline",
            self.expiries.offered, self.expiries.max_ms
        )?;
        for error in &self.snapshot_errors {
            write!(formatter, "\na snapshot failed: {error}")?;
        }
        for report in &self.trial_balances {
            let TrialBalanceReport {
                at_s,
                duration_s,
                account_count,
                balance_sum,
                held_sum,
                rejected_sum,
                in_transit_sum,
                ..
            } = *report;
            let sums = TrialBalance { account_count, balance_sum, held_sum, rejected_sum, in_transit_sum };
            write!(formatter, "\ntrial balance at {at_s:.0} s, in {duration_s:.1} s: {sums}")?;
        }
        Ok(())
    }
}
