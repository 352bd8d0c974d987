//! Checks the reads of a node's record that pass through a relay (T2).

mod parallel_read;
mod route;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, Model, Property};

pub use self::{
    parallel_read::{OmittedRule, check_parallel_read},
    route::{RouteScenario, check_relay_route},
};
use crate::{Counterexample, Statistics};

const SAFETY: &str = "no violation";
const PROGRESS: &str = "a relay's answer counts";

/// A state of a model whose steps check its properties.
trait CheckedWorld: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    type Action: Copy + Debug + PartialEq + Send + Sync + 'static;

    fn list_actions(&self, actions: &mut Vec<Self::Action>);

    /// Returns the property that the step violates, if any.
    fn apply_action(&mut self, action: Self::Action) -> Result<(), String>;

    /// Must hold in some state, so that the check cannot pass because no read succeeds.
    fn has_relayed_answer(&self) -> bool;
}

struct WorldModel<W>(W);

impl<W: CheckedWorld> Model for WorldModel<W> {
    type State = Result<W, String>;
    type Action = W::Action;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Ok(self.0.clone())]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<W::Action>) {
        if let Ok(world) = state {
            world.list_actions(actions);
        }
    }

    fn next_state(&self, state: &Self::State, action: W::Action) -> Option<Self::State> {
        let mut world = state.clone().ok()?;
        Some(world.apply_action(action).map(|()| world))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &Self::State| state.is_ok()),
            Property::sometimes(PROGRESS, |_, state: &Self::State| state.as_ref().is_ok_and(W::has_relayed_answer)),
        ]
    }
}

/// Visits every state that follows `world`, breadth first.
fn check_world<W: CheckedWorld>(world: W, thread_count: usize) -> Result<Statistics, Counterexample> {
    let checker = WorldModel(world).checker().threads(thread_count).spawn_bfs().join();
    if let Some(path) = checker.discovery(SAFETY) {
        let violation = path.last_state().clone().expect_err("the path ends in a violation");
        let steps = path.into_actions().iter().map(|action| format!("{action:?}")).collect();
        return Err(Counterexample { violation, steps });
    }
    if checker.discovery(PROGRESS).is_none() {
        return Err(Counterexample { violation: "no answer of a relay counts".into(), steps: Vec::new() });
    }
    Ok(Statistics { state_count: checker.unique_state_count(), step_count: checker.state_count() })
}
