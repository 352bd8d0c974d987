//! A bounded configuration of the exhaustive check, and the results of a check.

use std::fmt;

use twinlog_consensus::{TailUse, Term};

use crate::{Action, Budget, Delivery, HolderAction, Payload, World};

/// A start state, and the actions that may follow in any order.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub node_count: usize,
    pub delivery: Delivery,
    /// Leads to the start state. All work in flight completes after each of these actions.
    pub setup: &'static [Action],
    /// How many actions of each kind a run may take. Other kinds do not occur.
    pub budgets: &'static [(Budget, u8)],
    pub max_term: u64,
    /// Makes every write durable in the step that issues it, which leaves room for more faults.
    pub has_instant_flush: bool,
    /// Makes a holder's calls on its record steps of their own, also with instant flushes.
    pub delays_holder_records: bool,
    /// Runs the liveness check from every state.
    pub checks_liveness: bool,
    /// Requires from every state that the group continues without any one of this many first nodes.
    pub failing_node_count: usize,
    /// Requires from every state that the connected nodes commit without the witness.
    pub checks_witness_outage: bool,
    /// If set, solo epochs use a holder.
    pub tail_use: Option<TailUse>,
}

/// The size of a check that has passed.
#[derive(Clone, Copy, Debug)]
pub struct Statistics {
    /// Distinct states of an exhaustive check, or the number of random walks.
    pub state_count: usize,
    pub step_count: usize,
}

/// A run that violates a property.
#[derive(Clone)]
pub struct Counterexample {
    pub violation: String,
    pub steps: Vec<String>,
}

impl Scenario {
    pub(crate) fn build_world(&self) -> Result<World, String> {
        let mut world = World::new(self.node_count, self.delivery);
        if let Some(tail_use) = self.tail_use {
            world.add_holders(1, tail_use);
            // A third link multiplies the interleavings. The random walks cover smaller batches.
            world.max_batch_size = 4;
        }
        world.apply_setup(self.setup)?;
        Ok(world)
    }

    /// Takes one step of the scenario.
    pub(crate) fn apply_action(&self, world: &mut World, action: Action) -> Result<(), String> {
        world.apply_action(action)?;
        if self.has_instant_flush {
            world.settle(|_, action| match action {
                Action::Flush(_) | Action::Holder(_, HolderAction::Flush) => true,
                Action::Holder(_, HolderAction::CallRecord(_)) => !self.delays_holder_records,
                Action::ConfirmRecord(_) | Action::ConfirmProbe(_) => self.tail_use.is_some(),
                _ => false,
            })?;
        }
        Ok(())
    }

    pub(crate) fn get_budgets(&self) -> [u8; Budget::COUNT] {
        let mut budgets = [0; Budget::COUNT];
        for (budget, count) in self.budgets {
            budgets[*budget as usize] = *count;
        }
        budgets
    }

    pub(crate) fn is_within_bounds(&self, world: &World) -> bool {
        let mut replicas = world.nodes.iter().filter_map(|node| node.replica.as_ref());
        replicas.all(|replica| replica.get_epoch().term <= Term(self.max_term))
    }
}

impl Counterexample {
    /// Runs `actions` again, and describes each step.
    pub(crate) fn replay(
        world: Result<World, String>,
        actions: &[Action],
        apply: impl Fn(&mut World, Action) -> Result<(), String>,
    ) -> Self {
        let mut steps = Vec::new();
        let result = world.and_then(|mut world| {
            actions.iter().try_for_each(|action| {
                steps.push(describe_action(&world, *action));
                apply(&mut world, *action)
            })
        });
        Self { violation: result.err().unwrap_or_else(|| "the violation did not recur".into()), steps }
    }

    pub(crate) fn with_seed(self, seed: u64) -> Self {
        Self { violation: format!("{} (seed {seed})", self.violation), ..self }
    }
}

pub(crate) fn describe_action(world: &World, action: Action) -> String {
    match action {
        Action::Deliver(index) => {
            let envelope = world.get_envelope(index);
            let contents = match &envelope.payload {
                Payload::Message(message) => format!("term {} {:?}", message.term, message.body),
                Payload::TailRequest(request) => format!("tail {} {:?}", request.tail_id.epoch, request.body),
                Payload::TailReply(reply) => format!("tail {} {:?}", reply.tail_id.epoch, reply.body),
                Payload::Snapshot(snapshot) => format!("snapshot {:?}", snapshot.summary.get_last_position()),
            };
            format!("Deliver {} to {}: {contents}", envelope.source, envelope.destination)
        }
        Action::ExecuteCall(node) | Action::DeliverReply(node) | Action::TimeOutCall(node) => {
            format!("{action:?}: {:?}", world.get_node(node).call)
        }
        _ => format!("{action:?}"),
    }
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (number, step) in self.steps.iter().enumerate() {
            writeln!(formatter, "{number:4} {step}")?;
        }
        write!(formatter, "violation: {}", self.violation)
    }
}
