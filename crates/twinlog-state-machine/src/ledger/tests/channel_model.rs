//! Visits every interleaving of one channel with three credits, whose messages can be late or lost.
//!
//! The ends are the real [`CreditSender`] and [`CreditReceiver`]. The model replaces the shard's router.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use super::*;

const DESTINATION_GROUP: u32 = 7;
/// The states that the destination gives the credits, whose sequences start at 1.
const EXPECTED_STATES: [CreditState; 3] = [CreditState::Applied, CreditState::Rejected, CreditState::Applied];
/// The opening balance, and two credits.
const EXPECTED_BALANCE: &[u8] = b"61";

#[derive(Clone, Debug)]
enum MessageBody {
    Delivery(Delivery),
    Acknowledgement(Acknowledgement),
}

#[derive(Clone, Debug)]
struct Message {
    /// `None` after the timeout of the attempt, or the end of its leadership.
    attempt: Option<(DeliveryKind, DeliveryPriority)>,
    body: MessageBody,
}

/// How many more faults of each kind may happen.
#[derive(Clone, Copy, Debug, Default)]
struct FaultBudget {
    timeout_count: u8,
    single_copy_count: u8,
    source_failover_count: u8,
    destination_failover_count: u8,
}

#[derive(Clone)]
struct World {
    source_state: AppliedState,
    sender: CreditSender,
    protected_index: u64,
    queued_tasks: Vec<DeliveryKind>,
    messages: Vec<Message>,
    log: TestLog,
    receiver: CreditReceiver,
    /// The credits whose state the current leader of the source has reported.
    reported_count: usize,
    budget: FaultBudget,
}

impl World {
    fn new(budget: FaultBudget) -> Self {
        let mut source_log = TestLog::default();
        source_log.open_account();
        let mut source_state = source_log.state;
        for (index, key) in (1..).zip([CREDIT.key, b"closed", CREDIT.key]) {
            let credit = CreditRef { key, ..CREDIT };
            let record = SystemRecord::Outbox { destination_group: DESTINATION_GROUP, generation: 1, term: 2, credit };
            apply_transaction(&mut source_state, index, |transaction| transaction.add_system_record(record));
        }
        let mut log = TestLog { queried_keys: vec![RowKey::for_balance(b"closed")], ..TestLog::default() };
        log.open_account();
        let (sender, receiver) = (CreditSender::new(&source_state, 1), CreditReceiver::new(&log.state, 1, MAX_TERM));
        let (queued_tasks, messages) = Default::default();
        let mut world = Self {
            source_state,
            sender,
            protected_index: 0,
            queued_tasks,
            messages,
            log,
            receiver,
            reported_count: 0,
            budget,
        };
        world.sender.add_new_credits(world.source_state.get_ledger());
        world
    }

    fn protect_credits(&mut self, index: u64) {
        self.protected_index = index;
        let ledger = self.source_state.get_ledger();
        self.sender.set_protected_index(ledger, LogIndex(index), |_, kind| self.queued_tasks.push(kind));
    }

    fn send_delivery(&mut self, task_index: usize, min_priority: DeliveryPriority) {
        let (kind, mut output) = (self.queued_tasks.remove(task_index), Vec::new());
        let min_priority = if kind == DeliveryKind::Credits { min_priority } else { DeliveryPriority::High };
        let (ledger, copies) = (self.source_state.get_ledger(), (LogIndex(u64::MAX), false));
        let channel = (DESTINATION_GROUP, kind, min_priority);
        if let Some((_, priority)) = self.sender.encode_delivery(ledger, channel, Some(MAX_TERM), copies, &mut output) {
            let bytes = Bytes::from(output);
            let body = MessageBody::Delivery(Delivery::decode(0, &mut Decoder::new(&bytes), &bytes).unwrap());
            self.messages.push(Message { attempt: Some((kind, priority)), body });
        }
        assert!(!self.sender.has_unknown_positions(), "the ends of a channel without a loss have disagreed");
    }

    fn receive_message(&mut self, message_index: usize, has_two_copies: bool) {
        let Message { attempt, body } = self.messages.remove(message_index);
        let acknowledgement = match body {
            MessageBody::Acknowledgement(acknowledgement) => acknowledgement,
            MessageBody::Delivery(delivery) => {
                let acknowledgement = self.log.apply_delivery(&mut self.receiver, &delivery);
                let body = MessageBody::Acknowledgement(Acknowledgement { has_two_copies, ..acknowledgement });
                return self.messages.push(Message { attempt, body });
            }
        };
        let ledger = self.source_state.get_ledger();
        let effect =
            self.sender.handle_acknowledgement(ledger, DESTINATION_GROUP, &acknowledgement, |sequence, state| {
                assert!(acknowledgement.has_two_copies && sequence <= acknowledgement.received.sequence);
                assert_eq!((sequence, state), (self.reported_count as u64 + 1, EXPECTED_STATES[self.reported_count]));
                self.reported_count += 1;
            });
        assert_eq!(effect, AcknowledgementEffect::Continue);
        match attempt {
            Some((kind @ DeliveryKind::Confirmation, _)) if !acknowledgement.has_two_copies => {
                self.queued_tasks.push(kind)
            }
            Some((kind, priority)) => self.sender.end_delivery(DESTINATION_GROUP, kind, priority),
            None => {}
        }
        self.sender.schedule_deliveries(DESTINATION_GROUP, |kind| self.queued_tasks.push(kind));
    }

    fn fail_source_over(&mut self) {
        (self.sender, self.reported_count) = (CreditSender::new(&self.source_state, 1), 0);
        self.sender.add_new_credits(self.source_state.get_ledger());
        self.queued_tasks.clear();
        self.messages.iter_mut().for_each(|message| message.attempt = None);
        self.protect_credits(self.protected_index);
    }

    fn list_successors(&self) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add_step = |is_enabled: bool, step: &dyn Fn(&mut Self)| {
            successors.extend(is_enabled.then(|| self.clone()).map(|mut world| {
                step(&mut world);
                world
            }));
        };
        add_step(self.protected_index < 3, &|world| world.protect_credits(self.protected_index + 1));
        for index in 0..self.queued_tasks.len() {
            add_step(true, &|world| world.send_delivery(index, DeliveryPriority::Low));
            add_step(true, &|world| world.send_delivery(index, DeliveryPriority::High));
        }
        for (index, message) in self.messages.iter().enumerate() {
            add_step(true, &|world| world.receive_message(index, true));
            add_step(matches!(message.body, MessageBody::Delivery(_)) && self.budget.single_copy_count > 0, &|world| {
                world.budget.single_copy_count -= 1;
                world.receive_message(index, false);
            });
            add_step(message.attempt.is_some() && self.budget.timeout_count > 0, &|world| {
                world.budget.timeout_count -= 1;
                world.queued_tasks.extend(world.messages[index].attempt.take().map(|(kind, _)| kind));
            });
        }
        add_step(self.budget.source_failover_count > 0, &|world| {
            world.budget.source_failover_count -= 1;
            world.fail_source_over();
        });
        add_step(self.budget.destination_failover_count > 0, &|world| {
            world.budget.destination_failover_count -= 1;
            world.receiver = CreditReceiver::new(&world.log.state, 1, MAX_TERM);
        });
        successors
    }

    /// Loses the messages whose attempt has ended. The others must settle the protected credits without a timeout.
    fn check_liveness(mut self) {
        self.messages.retain(|message| message.attempt.is_some());
        for index in [self.protected_index, 3] {
            self.protect_credits(index);
            for step_count in 0.. {
                assert!(step_count < 50, "the channel repeats deliveries for ever");
                match (self.messages.is_empty(), self.queued_tasks.is_empty()) {
                    (false, _) => self.receive_message(0, true),
                    (true, false) => self.send_delivery(0, DeliveryPriority::Low),
                    (true, true) => break,
                }
            }
            assert_eq!(self.reported_count as u64, index, "the channel has stopped");
        }
        assert_eq!(
            (self.log.get_balance(), self.log.state.get_ledger().count_rejected_credits()),
            (EXPECTED_BALANCE, 1)
        );
    }

    fn describe_state(&self) -> String {
        let mut messages: Vec<_> = self.messages.iter().map(|message| format!("{message:?}")).collect();
        messages.sort();
        let Self { sender, queued_tasks, receiver, log, budget, .. } = self;
        format!("{:?}", (sender, queued_tasks, messages, receiver, log.records.len(), budget))
    }
}

/// Returns the number of states.
fn check_all_states(budget: FaultBudget) -> usize {
    let (hasher, mut visited_hashes, mut worlds) = (RandomState::new(), HashSet::new(), vec![World::new(budget)]);
    while let Some(world) = worlds.pop() {
        if visited_hashes.insert(hasher.hash_one(world.describe_state())) {
            worlds.extend(world.list_successors());
            world.check_liveness();
        }
    }
    visited_hashes.len()
}

#[test]
fn each_credit_has_one_outcome_in_every_interleaving() {
    for budget in [
        FaultBudget { timeout_count: 2, ..Default::default() },
        FaultBudget { timeout_count: 1, single_copy_count: 1, ..Default::default() },
        FaultBudget { source_failover_count: 1, destination_failover_count: 1, ..Default::default() },
    ] {
        let state_count = check_all_states(budget);
        println!("{budget:?}: {state_count} states");
        assert!(state_count > 1000);
    }
}
