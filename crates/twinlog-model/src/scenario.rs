//! The bounded configurations of the exhaustive check, and the results of a check.

use std::fmt;

use twinlog_consensus::{PeerHealth, Term};

use crate::{Action, Budget, Delivery, Payload, World};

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
    /// Runs the liveness check from every state.
    pub checks_liveness: bool,
    /// Small enough for the test suite.
    pub is_short: bool,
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
        for action in self.setup {
            world.apply_action(*action)?;
            world.settle(|_, _| true)?;
        }
        Ok(world)
    }

    /// Takes one step of the scenario.
    pub(crate) fn apply_action(&self, world: &mut World, action: Action) -> Result<(), String> {
        world.apply_action(action)?;
        if self.has_instant_flush {
            world.settle(|_, action| matches!(action, Action::Flush(_)))?;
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

const ELECT: Action = Action::Campaign(0, PeerHealth::Healthy);
/// Node 0 leads term 1, paired with node 1.
const PAIRED: &[Action] = &[ELECT];
/// Node 0 commits alone in epoch 1.1, and the link is down.
const SOLO: &[Action] = &[ELECT, Action::Disconnect(0, 1), Action::Fence(0)];
const ADD_LEARNER: Action = Action::SetLearner { leader: 0, learner: Some(2) };

/// Returns every scenario of the exhaustive check.
pub fn list_scenarios() -> Vec<Scenario> {
    use Budget::*;
    let create = |name, setup, budgets| Scenario {
        name,
        node_count: 2,
        delivery: Delivery::Ordered,
        setup,
        budgets,
        max_term: 3,
        has_instant_flush: false,
        checks_liveness: false,
        is_short: false,
    };
    let unordered = |scenario| Scenario { delivery: Delivery::Unordered, ..scenario };
    let live = |scenario| Scenario { checks_liveness: true, ..scenario };
    let short = |scenario| Scenario { is_short: true, ..scenario };
    let three_nodes = |scenario| Scenario { node_count: 3, ..scenario };
    let instant = |scenario| Scenario { has_instant_flush: true, ..scenario };
    let with_backup: &[Action] = &[ELECT, Action::BackUpDisk(1)];
    let with_learner: &[Action] = &[ELECT, ADD_LEARNER];
    let with_store_backup: &[Action] = &[ELECT, Action::BackUpStore];
    vec![
        short(live(create("cut", PAIRED, &[(Fence, 1), (Campaign, 1)]))),
        short(create("reads", PAIRED, &[(Campaign, 1), (Read, 1), (Append, 1)])),
        short(create("rejoin", PAIRED, &[(Fence, 2), (Pair, 1), (Append, 1), (CallTimeout, 1), (Deadline, 1)])),
        short(instant(create("reboot", SOLO, &[(Pair, 1), (Reboot, 1), (Campaign, 1)]))),
        short(instant(create("old-follower", with_backup, &[(Append, 1), (OldDisk, 1), (Campaign, 1)]))),
        short(live(three_nodes(create("move", with_learner, &[(Pair, 1), (Crash, 1)])))),
        short(live(create("retire", SOLO, &[(Retire, 1), (ForcedRecovery, 1), (Crash, 1)]))),
        short(live(create("rebuild", PAIRED, &[(NewStore, 1), (Fence, 1), (Deadline, 1)]))),
        short(live(create("snapshot", SOLO, &[(Compact, 1), (Snapshot, 1), (Crash, 1), (Pair, 1)]))),
        short(live(create("transfer", PAIRED, &[(Transfer, 1), (Append, 1), (Fence, 1)]))),
        live(create("bootstrap", &[], &[(Campaign, 2), (Deadline, 1), (CallTimeout, 1)])),
        instant(create(
            "late-replies",
            PAIRED,
            &[(Fence, 2), (Pair, 1), (Campaign, 1), (CallTimeout, 1), (Deadline, 1)],
        )),
        instant(create("both-read-paths", PAIRED, &[(Fence, 1), (Pair, 1), (Campaign, 1), (Read, 1), (Append, 1)])),
        instant(unordered(create("reordering", PAIRED, &[(Fence, 1), (Pair, 1), (Append, 1), (Read, 1)]))),
        create("crash", PAIRED, &[(Fence, 1), (Campaign, 1), (Crash, 1)]),
        live(create("reboot-solo", SOLO, &[(Pair, 1), (Reboot, 1), (Campaign, 1)])),
        instant(create("reboot-both", SOLO, &[(Pair, 1), (Campaign, 1), (Reboot, 2)])),
        instant(create("old-disk", PAIRED, &[(Fence, 1), (Append, 1), (DiskBackup, 1), (OldDisk, 1), (Campaign, 1)])),
        instant(three_nodes(create("replacement", with_learner, &[(Pair, 1), (Campaign, 1), (Crash, 1), (Append, 1)]))),
        instant(live(create("wiped-peer", SOLO, &[(Wipe, 1), (Learner, 1), (Pair, 1), (Campaign, 1), (Crash, 1)]))),
        live(create(
            "forced-recovery",
            PAIRED,
            &[(Fence, 1), (Retire, 1), (ForcedRecovery, 1), (CallTimeout, 1), (Deadline, 1), (Crash, 1)],
        )),
        instant(live(create("store-loss", PAIRED, &[(StoreLoss, 1), (NewStore, 1), (Fence, 1), (Campaign, 1)]))),
        instant(create("store-restore", with_store_backup, &[(Fence, 2), (Pair, 1), (Campaign, 1), (StoreRestore, 1)])),
        instant(create(
            "snapshots",
            SOLO,
            &[(Append, 1), (Compact, 1), (Snapshot, 1), (Pair, 1), (Crash, 1), (Campaign, 1)],
        )),
        live(create("transfers", PAIRED, &[(Transfer, 2), (Append, 1), (Fence, 1), (Read, 1), (Pair, 1)])),
    ]
}
