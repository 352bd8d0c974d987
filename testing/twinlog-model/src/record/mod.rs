//! Checks the real `RollbackGuard` (R17) against models of two machines that can hold copies of one disk, and of a
//! store that can go back in time.
//!
//! The model has no clock, so every wait of the writer may end at once. It holds no replicas either: what it checks is
//! which register replies the writer lets them see, when it tells them to invalidate the disk, and when it lets a solo
//! leader answer.

mod scenarios;
mod world;

use stateright::{Checker, Model, Property};

pub use self::scenarios::{list_long_record_scenarios, list_short_record_scenarios};
use self::world::{RecordAction, RecordBudget, RecordWorld};
use crate::{Counterexample, Statistics};

const PROPERTY_NAME: &str = "no violation";

/// A start state, and the faults that may follow in any order.
#[derive(Clone, Debug)]
pub struct RecordScenario {
    pub name: &'static str,
    /// No process proposes a higher counter.
    pub max_counter: u64,
    /// Whether the store starts without the record. Otherwise the first process has written its record once.
    starts_without_record: bool,
    budgets: &'static [(RecordBudget, u8)],
}

impl RecordScenario {
    /// Returns the budgets, for a table.
    pub fn describe_budgets(&self) -> String {
        self.budgets.iter().map(|(budget, count)| format!("{budget:?} {count}")).collect::<Vec<_>>().join(", ")
    }

    fn build_world(&self) -> RecordWorld {
        RecordWorld::new(self.starts_without_record)
    }
}

/// Takes one step, and returns the property that it violates, if any.
fn take_step(world: &mut RecordWorld, action: RecordAction) -> Result<(), String> {
    match action {
        RecordAction::CheckLiveness => world.check_liveness(),
        _ => world.apply_action(action).and_then(|()| world.answer_solo_calls()).inspect(|()| world.sort_calls()),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecordCheckState {
    /// The counts are the remaining budgets, in the order of the scenario.
    Running(Box<RecordWorld>, Vec<u8>),
    Finished,
    Violated,
}

impl Model for RecordScenario {
    type State = RecordCheckState;
    type Action = RecordAction;

    fn init_states(&self) -> Vec<RecordCheckState> {
        let counts = self.budgets.iter().map(|(_, count)| *count).collect();
        vec![RecordCheckState::Running(Box::new(self.build_world()), counts)]
    }

    fn actions(&self, state: &RecordCheckState, actions: &mut Vec<RecordAction>) {
        if let RecordCheckState::Running(world, _) = state {
            world.list_actions(actions);
        }
    }

    fn next_state(&self, state: &RecordCheckState, action: RecordAction) -> Option<RecordCheckState> {
        let RecordCheckState::Running(world, counts) = state else { return None };
        let mut counts = counts.clone();
        if let Some(budget) = action.get_budget() {
            let index = self.budgets.iter().position(|(candidate, _)| *candidate == budget)?;
            counts[index] = counts[index].checked_sub(1)?;
        }
        let mut world = world.clone();
        match take_step(&mut world, action) {
            Err(_) => Some(RecordCheckState::Violated),
            Ok(()) if action == RecordAction::CheckLiveness => Some(RecordCheckState::Finished),
            Ok(()) => world.is_within_bounds(self.max_counter).then_some(RecordCheckState::Running(world, counts)),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY_NAME, |_, state| *state != RecordCheckState::Violated)]
    }
}

/// Checks every interleaving of `scenario` within its bounds, depth first.
pub fn check_record_scenario(scenario: &RecordScenario, thread_count: usize) -> Result<Statistics, Counterexample> {
    let checker = scenario.clone().checker().threads(thread_count).spawn_dfs().join();
    let Some(path) = checker.discovery(PROPERTY_NAME) else {
        return Ok(Statistics { state_count: checker.unique_state_count(), step_count: checker.state_count() });
    };
    let (mut world, mut steps) = (scenario.build_world(), Vec::new());
    let result = path.into_actions().into_iter().try_for_each(|action| {
        steps.push(world.describe_action(action));
        take_step(&mut world, action)
    });
    Err(Counterexample { violation: result.err().unwrap_or_else(|| "the violation did not recur".into()), steps })
}
