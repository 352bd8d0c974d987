//! Runs the fault schedule of a workload on a local cluster, and records when each fault was in effect.

use std::{cell::RefCell, collections::BTreeSet, path::PathBuf};

use anyhow::Result;

use crate::{
    clock::RunClock,
    history::FaultRecord,
    local::{FaultChanges, Injection, LocalCluster},
    records::mix_bits,
    workload::{FaultKind, Workload},
};

/// The steps of a fault, in the order in which they run at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    CopyData,
    Inject,
    Toggle,
    Undo,
}

#[derive(Default)]
struct FaultProgress {
    id: Option<u64>,
    data_copy: Option<PathBuf>,
    is_suspended: bool,
}

/// Returns a record of each fault of `workload`, with its planned span and no effective interval.
pub fn plan_faults(workload: &Workload, node_count: u32) -> Result<Vec<FaultRecord>> {
    let plan_fault = |(spec, index): (&crate::workload::FaultSpec, u64)| {
        let (at_s, duration_s) = (spec.at_s.unwrap_or(0.0), spec.duration_s.unwrap_or(0.0));
        Ok(FaultRecord {
            fault: spec.resolve_targets(node_count, mix_bits(workload.seed) ^ index)?,
            span_us: workload.get_time_us(at_s)..workload.get_time_us(at_s + duration_s),
            effective_us: Vec::new(),
            copy_us: spec.age_s.map(|age_s| workload.get_time_us(at_s - age_s)),
            restored_us: None,
        })
    };
    workload.faults.iter().zip(0..).map(plan_fault).collect()
}

/// The records of a run's faults, and which of them have been undone.
#[derive(Default)]
pub struct FaultLog {
    pub records: Vec<FaultRecord>,
    pub ended_indexes: Vec<usize>,
}

/// Performs the planned faults of `log`, and replaces their planned times with the real ones.
/// Without a cluster, something else injects the faults, and this only follows their planned times.
pub async fn run_schedule(cluster: Option<&LocalCluster>, clock: RunClock, log: &RefCell<FaultLog>) -> Result<()> {
    let plan = log.borrow().records.clone();
    let mut steps = BTreeSet::new();
    for (index, record) in plan.iter().enumerate() {
        steps.extend(record.copy_us.map(|time_us| (time_us, Step::CopyData, index)));
        steps.extend([(record.span_us.start, Step::Inject, index), (record.span_us.end, Step::Undo, index)]);
    }
    let mut progress: Vec<_> = plan.iter().map(|_| FaultProgress::default()).collect();
    while let Some(&(time_us, step, _)) = steps.first() {
        let indexes: Vec<_> =
            steps.extract_if(..=(time_us, step, usize::MAX), |_| true).map(|(_, _, index)| index).collect();
        clock.sleep_until(time_us).await;
        if let Some(cluster) = cluster {
            run_step(cluster, clock, log, &mut progress, step, &indexes).await?;
        }
        for index in indexes {
            match (step, plan[index].fault.spec.flap_ms) {
                (Step::Inject | Step::Toggle, Some(flap_ms)) => {
                    let toggle_us = (time_us + (flap_ms * 1e3) as u64).max(clock.get_time_us());
                    steps
                        .extend(Some((toggle_us, Step::Toggle, index)).filter(|_| toggle_us < plan[index].span_us.end));
                }
                (Step::Undo, _) => log.borrow_mut().ended_indexes.push(index),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Performs `step` of the faults `indexes` together.
async fn run_step(
    cluster: &LocalCluster,
    clock: RunClock,
    log: &RefCell<FaultLog>,
    progress: &mut [FaultProgress],
    step: Step,
    indexes: &[usize],
) -> Result<()> {
    let before_us = clock.get_time_us();
    let mut changes = FaultChanges::default();
    let mut resumes_process = false;
    for &index in indexes {
        let (fault, state) = (log.borrow().records[index].fault.clone(), &mut progress[index]);
        resumes_process |= step == Step::Undo && fault.spec.kind == FaultKind::Pause;
        match step {
            Step::CopyData => {
                log.borrow_mut().records[index].copy_us = Some(before_us);
                state.data_copy = Some(cluster.copy_data(&fault).await?);
            }
            Step::Inject => changes.injected.push(Injection { fault, data_copy: state.data_copy.take() }),
            Step::Toggle => {
                changes.toggled_ids.extend(state.id);
                state.is_suspended = !state.is_suspended;
            }
            Step::Undo => changes.undone_ids.extend(state.id.take()),
        }
    }
    if step == Step::CopyData {
        return Ok(());
    }
    for (index, id) in indexes.iter().zip(cluster.change_faults(changes).await?) {
        progress[*index].id = Some(id);
    }
    let after_us = clock.get_upper_time_us();
    for (index, (record, state)) in log.borrow_mut().records.iter_mut().zip(progress).enumerate() {
        let is_changed = indexes.contains(&index);
        // A resumed process runs for a moment before it applies the faults that began during its pause.
        if !is_changed && !resumes_process {
            continue;
        }
        if let Some(interval) = record.effective_us.last_mut().filter(|interval| interval.end == u64::MAX) {
            interval.end = before_us;
        }
        // After SIGTERM a process goes on working for a time that is not known.
        if state.id.is_some() && !state.is_suspended && record.fault.spec.kind != FaultKind::Stop {
            record.effective_us.push(after_us..u64::MAX);
        }
        match step {
            Step::Inject if is_changed => record.span_us.start = before_us,
            Step::Undo if is_changed => record.span_us.end = before_us,
            _ => {}
        }
    }
    Ok(())
}
