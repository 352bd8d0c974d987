//! What followers have received and do not pass to their replicas yet. To consensus, that is a delay of the network.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use twinlog_consensus::{GroupId, LogIndex, LogPosition, Message, MessageBody, NodeId, ProcessId};

use super::message::RoundId;

/// A leader takes part in no more rounds at a time.
const MAX_MARK_COUNT: usize = 4;

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub(crate) enum HeldInput {
    Append {
        sender: ProcessId,
        message: Message,
    },
    /// Storage has staged a snapshot that ends at this position.
    Snapshot(LogPosition),
}

impl HeldInput {
    /// Returns the number of entries that pass the follower's WAL.
    pub fn count_entries(&self) -> usize {
        match self {
            Self::Append { message: Message { body: MessageBody::Append(append), .. }, .. } => append.entries.len(),
            _ => 0,
        }
    }
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
struct HeldGroup {
    leader_node_id: NodeId,
    /// Oldest first, each with its number.
    inputs: VecDeque<(u64, HeldInput)>,
    last_number: u64,
    /// The inputs up to this number precede the leader's last `Synchronize`.
    outdated_number: u64,
    /// The inputs up to this number may be applied.
    released_number: u64,
    /// Each round with the numbers of its inputs, which are of one stream. The latest is last.
    marks: VecDeque<(RoundId, RangeInclusive<u64>)>,
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub(crate) struct HeldInputs {
    groups: BTreeMap<GroupId, HeldGroup>,
    released_group_ids: BTreeSet<GroupId>,
    /// The groups take turns, so that a large backlog does not delay the others.
    last_applied_group_id: Option<GroupId>,
}

impl HeldInputs {
    #[inline]
    pub fn contains_group(&self, group_id: GroupId) -> bool {
        self.groups.contains_key(&group_id)
    }

    pub fn hold_input(&mut self, group_id: GroupId, leader_node_id: NodeId, input: HeldInput) {
        let group = self.groups.entry(group_id).or_default();
        (group.leader_node_id, group.last_number) = (leader_node_id, group.last_number + 1);
        group.inputs.push_back((group.last_number, input));
    }

    /// Drops what the leader sends again after a `Synchronize`. Marked inputs stay, because their round may have been released.
    pub fn restart_stream(&mut self, group_id: GroupId) {
        let Some(group) = self.groups.get_mut(&group_id) else { return };
        let kept_number = group.marks.back().map_or(0, |(_, numbers)| *numbers.end()).max(group.released_number);
        group.inputs.retain(|(number, _)| *number <= kept_number);
        group.outdated_number = group.last_number;
        if group.inputs.is_empty() {
            self.remove_group(group_id);
        }
    }

    pub fn remove_group(&mut self, group_id: GroupId) {
        self.groups.remove(&group_id);
        self.released_group_ids.remove(&group_id);
    }

    /// Adds the inputs from `leader_node_id` to `round_id`. Those of an earlier stream stay as long as their mark, because
    /// another follower may have applied that round.
    pub(super) fn mark_inputs(&mut self, leader_node_id: NodeId, round_id: RoundId) {
        let is_current = |group: &&mut HeldGroup| {
            group.leader_node_id == leader_node_id && group.outdated_number < group.last_number
        };
        for group in self.groups.values_mut().filter(is_current) {
            group.marks.retain(|(id, _)| *id != round_id);
            group.marks.drain(..group.marks.len().saturating_sub(MAX_MARK_COUNT - 1));
            group.marks.push_back((round_id, group.outdated_number + 1..=group.last_number));
            let first_number = *group.marks[0].1.start();
            group.inputs.retain(|(number, _)| *number >= first_number || *number <= group.released_number);
        }
    }

    pub(super) fn release_round(&mut self, round_id: RoundId) {
        for (group_id, group) in &mut self.groups {
            if let Some((_, numbers)) = group.marks.iter().find(|(id, _)| *id == round_id) {
                group.released_number = group.released_number.max(*numbers.end());
                self.released_group_ids.insert(*group_id);
            }
        }
    }

    pub fn release_group(&mut self, group_id: GroupId) {
        if let Some(group) = self.groups.get_mut(&group_id) {
            group.released_number = group.last_number;
            self.released_group_ids.insert(group_id);
        }
    }

    /// Returns the index up to which the held inputs of `group_id` have the leader's log.
    pub fn find_last_index(&self, group_id: GroupId) -> Option<LogIndex> {
        self.groups.get(&group_id)?.inputs.iter().rev().find_map(|(_, input)| match input {
            HeldInput::Append { message: Message { body: MessageBody::Append(append), .. }, .. } => {
                Some(append.entries.last()?.index)
            }
            HeldInput::Append { .. } => None,
            HeldInput::Snapshot(last_position) => Some(last_position.index),
        })
    }

    /// Returns a group that may have a released input.
    pub fn find_released_group(&self) -> Option<GroupId> {
        let first_id = GroupId(self.last_applied_group_id.map_or(0, |group_id| group_id.0 + 1));
        self.released_group_ids.range(first_id..).next().or(self.released_group_ids.first()).copied()
    }

    pub fn pop_released_input(&mut self, group_id: GroupId) -> Option<HeldInput> {
        let group = self.groups.get_mut(&group_id)?;
        self.last_applied_group_id = Some(group_id);
        let input = group.inputs.pop_front_if(|(number, _)| *number <= group.released_number);
        if group.inputs.is_empty() {
            self.remove_group(group_id);
        } else if input.is_none() {
            self.released_group_ids.remove(&group_id);
        }
        input.map(|(_, input)| input)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId(1);
    const LEADER: NodeId = NodeId(2);

    fn hold_index(held: &mut HeldInputs, index: u64) {
        held.hold_input(
            GROUP,
            LEADER,
            HeldInput::Snapshot(LogPosition { index: LogIndex(index), ..Default::default() }),
        );
    }

    fn release_indexes(held: &mut HeldInputs, round_number: u64) -> Vec<u64> {
        held.release_round(RoundId(round_number));
        let get_index = |input| if let HeldInput::Snapshot(position) = input { position.index.0 } else { 0 };
        std::iter::from_fn(|| held.pop_released_input(GROUP)).map(get_index).collect()
    }

    #[test]
    fn release_covers_the_inputs_before_its_mark_also_after_a_new_stream() {
        let mut held = HeldInputs::default();
        hold_index(&mut held, 10);
        held.mark_inputs(NodeId(4), RoundId(1));
        held.mark_inputs(LEADER, RoundId(2));
        hold_index(&mut held, 20);
        held.restart_stream(GROUP);
        hold_index(&mut held, 30);
        assert_eq!([1, 2].map(|round| release_indexes(&mut held, round)), [vec![], vec![10]]);
        held.mark_inputs(LEADER, RoundId(3));
        assert_eq!(release_indexes(&mut held, 3), [30]);
        assert!(!held.contains_group(GROUP) && held.find_released_group().is_none());
    }

    #[test]
    fn streams_stay_only_as_long_as_their_marks() {
        let mut held = HeldInputs::default();
        for round_number in 1..=5 {
            held.restart_stream(GROUP);
            hold_index(&mut held, round_number);
            held.mark_inputs(LEADER, RoundId(round_number));
        }
        assert_eq!([1, 2, 5].map(|round| release_indexes(&mut held, round)), [vec![], vec![2], vec![3, 4, 5]]);
    }
}
