//! Long random runs that mix more faults than an exhaustive search can.

use std::{ops::Range, thread};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use twinlog_consensus::TailUse;

use crate::{
    Action, Budget, Counterexample, Delivery, FIRST_HOLDER, HolderAction, Statistics, World, catalog::WITH_LEARNER,
};

const STEP_COUNT: usize = 400;

/// The relative frequency of an action that completes work in flight.
const COMPLETION_WEIGHT: f64 = 100.0;

/// Draws how often each kind of action happens in one walk. Each fault is absent from many walks, so that the
/// others get deep.
fn draw_weights(random: &mut StdRng, uses_tails: bool) -> [f64; Budget::COUNT] {
    let mut weights = [0.0; Budget::COUNT];
    let mut draw = |budgets: &[Budget], probability: f64, max_weight: f64| {
        let is_enabled = random.random_bool(probability);
        for budget in budgets.iter().filter(|_| is_enabled) {
            weights[*budget as usize] = max_weight * random.random_range(0.1..1.0);
        }
    };
    draw(&[Budget::Deadline, Budget::Pair], 1.0, 60.0);
    draw(&[Budget::Append, Budget::Read], 1.0, 25.0);
    draw(&[Budget::Campaign, Budget::Fence], 1.0, 12.0);
    draw(&[Budget::Learner], 0.6, 10.0);
    draw(&[Budget::Handover], 0.3, 20.0);
    draw(&[Budget::Compact, Budget::Snapshot], 0.3, 10.0);
    draw(&[Budget::CallTimeout], 0.6, 30.0);
    draw(&[Budget::Disconnect], 0.5, 5.0);
    draw(&[Budget::Duplicate], 0.5, 3.0);
    draw(&[Budget::Crash], 0.5, 2.0);
    draw(&[Budget::Reboot], 0.4, 2.0);
    draw(&[Budget::InvalidateDisk], 0.15, 1.0);
    draw(&[Budget::RecheckFence], 0.3, 10.0);
    draw(&[Budget::RejoinRecord], 0.5, 20.0);
    draw(&[Budget::DiskBackup, Budget::OldDisk], 0.5, 6.0);
    draw(&[Budget::DetectedOldDisk], 0.2, 2.0);
    draw(&[Budget::Wipe], 0.15, 0.5);
    draw(&[Budget::RemoveReplica], 0.15, 1.0);
    draw(&[Budget::StoreLoss, Budget::NewStore], 0.15, 1.0);
    draw(&[Budget::Retire], 0.15, 1.0);
    draw(&[Budget::ForcedRecovery], 0.7, 10.0);
    draw(&[Budget::LogReport], 0.7, 20.0);
    if uses_tails {
        draw(&[Budget::HolderChange], 0.8, 5.0);
        draw(&[Budget::HolderFailure], 0.4, 30.0);
        draw(&[Budget::Close], 0.3, 1.0);
        draw(&[Budget::TailDeletion], 0.7, 20.0);
        draw(&[Budget::Bypass], 0.5, 30.0);
    }
    weights[Budget::FenceRenewal as usize] = weights[Budget::RecheckFence as usize] / 2.0;
    weights[Budget::Backfill as usize] = weights[Budget::TailDeletion as usize];
    weights[Budget::HolderCopy as usize] = weights[Budget::HolderFailure as usize] / 10.0;
    weights[Budget::TailFailoverConsent as usize] = weights[Budget::HolderChange as usize];
    weights[Budget::Resignation as usize] = weights[Budget::HolderChange as usize] / 2.0;
    weights[Budget::TimeMark as usize] = weights[Budget::HolderFailure as usize] / 4.0;
    weights[Budget::LostGeneration as usize] = weights[Budget::Retire as usize];
    weights
}

/// Runs the walk of `seed`, which ends with the liveness check. A seed always gives the same walk.
pub fn check_random_walk(seed: u64, uses_tails: bool) -> Result<(), Counterexample> {
    let mut random = StdRng::seed_from_u64(seed);
    let delivery = if random.random_bool(0.5) { Delivery::Ordered } else { Delivery::Unordered };
    let mut initial_world = World::new(random.random_range(2..=3), delivery);
    initial_world.max_batch_size = random.random_range(1..=3);
    initial_world.returns_value_on_conflict = random.random();
    // A planned move needs a healthy group with a learner, which few walks reach by themselves.
    if initial_world.nodes.len() == 3 && seed.is_multiple_of(3) {
        initial_world.apply_setup(WITH_LEARNER).expect("a healthy group breaks no property");
    }
    if uses_tails {
        let tail_use = [TailUse::Repair, TailUse::Repair, TailUse::TailFailover][random.random_range(0..3)];
        initial_world.add_holders(2, tail_use);
    }
    let weights = draw_weights(&mut random, uses_tails);

    let mut world = initial_world.clone();
    let (mut trace, mut actions) = (Vec::new(), Vec::new());
    // Each node's disk, witness link and inbound links are slow for a while, which opens the races.
    let mut speeds = [1.0; 10];
    for step in 0..=STEP_COUNT {
        if step % 40 == 0 {
            speeds = speeds.map(|_| if random.random_bool(0.25) { 0.01 } else { 1.0 });
        }
        let get_weight = |action: &Action| match (*action, action.get_budget()) {
            (Action::Holder(_, HolderAction::ResetLink(_) | HolderAction::Restart { .. }), Some(budget)) => {
                weights[budget as usize] / 4.0
            }
            (_, Some(budget)) => weights[budget as usize],
            (Action::ConfirmProbe(_) | Action::Holder(..), _) => COMPLETION_WEIGHT,
            (Action::Flush(node), _) => COMPLETION_WEIGHT * speeds[node],
            (Action::ExecuteCall(node) | Action::DeliverReply(node) | Action::ConfirmRecord(node), _) => {
                COMPLETION_WEIGHT * speeds[3 + node]
            }
            (Action::Deliver(index), _) => {
                COMPLETION_WEIGHT * speeds[6 + world.get_envelope(index).destination.min(FIRST_HOLDER)]
            }
            _ => COMPLETION_WEIGHT * speeds[9] / 4.0,
        };
        actions.clear();
        world.list_actions(&mut actions);
        let action = match actions.choose_weighted(&mut random, get_weight) {
            Ok(action) if step < STEP_COUNT => *action,
            _ => Action::CheckLiveness,
        };
        trace.push(action);
        if let Err(violation) = world.apply_action(action) {
            let trace = shrink_trace(&initial_world, trace, &violation);
            return Err(Counterexample::replay(Ok(initial_world), &trace, World::apply_action).with_seed(seed));
        }
    }
    Ok(())
}

/// Removes runs of actions from `trace` for as long as the same property is still violated.
fn shrink_trace(initial_world: &World, mut trace: Vec<Action>, violation: &str) -> Vec<Action> {
    let property = violation.split(':').next();
    for chunk_size in [64, 16, 8, 4, 3, 2, 1, 4, 3, 2, 1, 2, 1] {
        let mut start = 0;
        while start < trace.len() {
            let remaining = trace[..start].iter().chain(trace.iter().skip(start + chunk_size));
            match find_violation(initial_world.clone(), remaining.copied()) {
                Some((shorter_trace, other)) if other.split(':').next() == property => trace = shorter_trace,
                _ => start += 1,
            }
        }
    }
    trace
}

/// Applies those of `candidates` that are enabled in turn. Returns them up to the first violation, and that violation.
fn find_violation(mut world: World, candidates: impl Iterator<Item = Action>) -> Option<(Vec<Action>, String)> {
    let mut trace = Vec::new();
    for action in candidates {
        let mut enabled_actions = vec![Action::CheckLiveness];
        world.list_actions(&mut enabled_actions);
        if enabled_actions.contains(&action) {
            trace.push(action);
            if let Err(violation) = world.apply_action(action) {
                return Some((trace, violation));
            }
        }
    }
    None
}

/// Runs the walks of `seeds` on `thread_count` threads.
pub fn check_random_walks(
    seeds: Range<u64>,
    uses_tails: bool,
    thread_count: usize,
) -> Result<Statistics, Counterexample> {
    thread::scope(|scope| {
        let spawn_worker = |offset| {
            let mut seeds = seeds.clone().skip(offset).step_by(thread_count);
            scope.spawn(move || seeds.try_for_each(|seed| check_random_walk(seed, uses_tails)))
        };
        let workers: Vec<_> = (0..thread_count).map(spawn_worker).collect();
        workers
            .into_iter()
            .try_for_each(|worker| worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })?;
    let walk_count = seeds.count();
    Ok(Statistics { state_count: walk_count, step_count: walk_count * STEP_COUNT })
}
