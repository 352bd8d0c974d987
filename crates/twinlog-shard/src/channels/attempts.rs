//! The deliveries and probes that await their reply.

use std::collections::VecDeque;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId};
use twinlog_state_machine::{DeliveryKind, DeliveryPriority};

use super::LedgerHandle;
use super::message::AttemptTag;

/// The need of one channel for a delivery. Its credits are selected when it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DeliveryTask {
    pub source: LedgerHandle,
    pub destination_group: GroupId,
    pub kind: DeliveryKind,
}

pub(crate) struct Attempt {
    pub task: DeliveryTask,
    pub priority: DeliveryPriority,
    pub(super) node_id: NodeId,
    pub(super) credit_count: usize,
    pub(super) sent_at: MonotonicTime,
    pub(super) deadline: MonotonicTime,
}

/// Attempts in the order of their numbers.
#[derive(Default)]
struct AttemptQueue {
    /// `None` for one that has ended, which the first never has.
    slots: VecDeque<Option<Attempt>>,
    first_number: u64,
}

impl AttemptQueue {
    fn take_attempt(&mut self, index: usize, is_selected: impl FnOnce(&Attempt) -> bool) -> Option<Attempt> {
        let attempt = self.slots.get_mut(index)?.take_if(|attempt| is_selected(attempt))?;
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_number += 1;
        }
        Some(attempt)
    }
}

/// Attempts of low priority have a longer timeout, and so a queue of their own. The lowest bit of a number names the queue.
#[derive(Default)]
pub(super) struct AttemptTable {
    queues: [AttemptQueue; 2],
}

fn select_queue(priority: DeliveryPriority) -> usize {
    usize::from(priority == DeliveryPriority::Low)
}

impl AttemptTable {
    /// Sets the number of the first attempt, so that no reply to an earlier process of this node matches an attempt.
    pub fn initialize_numbers(&mut self, draw_number: impl FnOnce() -> u64) {
        if self.queues.iter().all(|queue| queue.first_number == 0 && queue.slots.is_empty()) {
            let number = draw_number();
            self.queues.iter_mut().for_each(|queue| queue.first_number = number);
        }
    }

    /// Returns the number of `attempt`.
    pub fn add_attempt(&mut self, attempt: Attempt) -> u64 {
        let queue_index = select_queue(attempt.priority);
        let queue = &mut self.queues[queue_index];
        queue.slots.push_back(Some(attempt));
        (queue.first_number + queue.slots.len() as u64 - 1) << 1 | queue_index as u64
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.queues.iter().filter_map(|queue| Some(queue.slots.front()?.as_ref()?.deadline)).min()
    }

    pub fn take_expired_attempt(&mut self, now: MonotonicTime) -> Option<Attempt> {
        self.queues.iter_mut().find_map(|queue| queue.take_attempt(0, |attempt| attempt.deadline <= now))
    }

    /// Removes the attempt that `sender` has answered with `tag`, unless it has timed out.
    pub fn take_answered_attempt(&mut self, sender: NodeId, tag: AttemptTag) -> Option<Attempt> {
        let queue = &mut self.queues[(tag.number & 1) as usize];
        let index = usize::try_from((tag.number >> 1).checked_sub(queue.first_number)?).ok()?;
        // An earlier process of this node has used the same numbers.
        queue.take_attempt(index, |Attempt { task, node_id, .. }| {
            (*node_id, task.source.group_id, task.destination_group)
                == (sender, tag.source_group, tag.destination_group)
        })
    }
}
