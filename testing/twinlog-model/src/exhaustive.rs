//! Visits every state of a scenario with `stateright`.

use std::sync::Arc;

use stateright::{Checker, Model, Property};

use crate::{Action, Budget, Counterexample, Scenario, Statistics, World};

const PROPERTY_NAME: &str = "no violation";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum State {
    Running {
        world: Arc<World>,
        budgets: [u8; Budget::COUNT],
    },
    /// The liveness check has passed.
    Finished,
    Violated,
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let state =
            self.build_world().map(|world| State::Running { world: Arc::new(world), budgets: self.get_budgets() });
        vec![state.unwrap_or(State::Violated)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let State::Running { world, budgets } = state else { return };
        world.list_actions(actions);
        actions.retain(|action| get_budget(world, *action).is_none_or(|budget| budgets[budget as usize] > 0));
        if self.checks_liveness {
            actions.push(Action::CheckLiveness);
        }
        if self.checks_witness_outage {
            actions.push(Action::CheckWitnessOutage);
        }
        actions.extend((0..self.failing_node_count).map(Action::CheckFailover));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let State::Running { world, budgets } = state else { return None };
        let (mut world, mut budgets) = (World::clone(world), *budgets);
        if let Some(budget) = get_budget(&world, action) {
            budgets[budget as usize] -= 1;
        }
        match self.apply_action(&mut world, action) {
            Err(_) => Some(State::Violated),
            Ok(())
                if matches!(action, Action::CheckLiveness | Action::CheckFailover(_) | Action::CheckWitnessOutage) =>
            {
                Some(State::Finished)
            }
            Ok(()) => self.is_within_bounds(&world).then(|| State::Running { world: Arc::new(world), budgets }),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY_NAME, |_, state| *state != State::Violated)]
    }
}

/// Reordering needs a bound too, because each rejected entry starts another synchronization.
fn get_budget(world: &World, action: Action) -> Option<Budget> {
    match action {
        Action::Deliver(index) if !world.network.is_oldest_of_link(index) => Some(Budget::Reorder),
        _ => action.get_budget(),
    }
}

/// Checks every interleaving of `scenario` within its bounds, depth first.
pub fn check_exhaustively(scenario: &Scenario, thread_count: usize) -> Result<Statistics, Counterexample> {
    let checker = scenario.clone().checker().threads(thread_count).spawn_dfs().join();
    match checker.discovery(PROPERTY_NAME) {
        Some(path) => Err(Counterexample::replay(scenario.build_world(), &path.into_actions(), |world, action| {
            scenario.apply_action(world, action)
        })),
        None => Ok(Statistics { state_count: checker.unique_state_count(), step_count: checker.state_count() }),
    }
}
