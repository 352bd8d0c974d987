//! Which replica of a pair should lead, and when the leadership moves to it (R15).

use std::time::Duration;

use twinlog_consensus::NodeId;
use twinlog_proto::v1::GroupPlacement;

use crate::config::ShardConfig;

/// The part that a group's placement gives to a node, in ascending order of preference as the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PlacementRole {
    Unlisted,
    Leaving,
    Secondary,
    Primary,
}

impl PlacementRole {
    pub fn new(placement: GroupPlacement, NodeId(node_id): NodeId) -> Self {
        if placement.primary_node_id == node_id {
            Self::Primary
        } else if placement.secondary_node_id == node_id {
            Self::Secondary
        } else if placement.leaving_node_id == Some(node_id) {
            Self::Leaving
        } else {
            Self::Unlisted
        }
    }

    /// Returns whether the node keeps its replica when the current move has ended.
    fn is_permanent(self) -> bool {
        self >= Self::Secondary
    }
}

/// How well a replica is suited to lead. The fields are compared in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LeaderRank {
    /// The node does not stop.
    pub is_running: bool,
    pub has_free_space: bool,
    pub is_intact: bool,
    /// False on a flapping link whose last cut the other rack has won. The next cut then needs no election.
    pub may_win_cut: bool,
    /// The node's peers do not find it slow. Only a follower can be bypassed.
    pub is_fast: bool,
    pub role: PlacementRole,
}

/// The first field of [`LeaderRank`] in which the peer is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HandoverReason {
    Shutdown,
    FullDisk,
    Corruption,
    FlappingLink,
    Slowness,
    Placement,
}

impl HandoverReason {
    /// Returns whether calls fail until the handover, so that no rate limit applies to it.
    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Shutdown | Self::FullDisk)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaderChoice {
    Local,
    Either,
    Peer(HandoverReason),
}

/// Returns which replica should lead. A move cannot continue under a leader that leaves the group, so the free space of
/// such a replica counts only with `expects_append`, and its speed never.
pub(crate) fn choose_leader(mut local: LeaderRank, mut peer: LeaderRank, expects_append: bool) -> LeaderChoice {
    local.is_fast &= local.role.is_permanent();
    peer.is_fast &= peer.role.is_permanent();
    if !local.has_free_space && !peer.has_free_space {
        // The return to the primary is not worth the space of an election.
        (local.role, peer.role) = (local.role.min(PlacementRole::Secondary), peer.role.min(PlacementRole::Secondary));
    } else if local.has_free_space != peer.has_free_space && !expects_append {
        local.has_free_space &= local.role.is_permanent();
        peer.has_free_space &= peer.role.is_permanent();
    }
    if local >= peer {
        return if local == peer { LeaderChoice::Either } else { LeaderChoice::Local };
    }
    LeaderChoice::Peer(if local.is_running != peer.is_running {
        HandoverReason::Shutdown
    } else if local.has_free_space != peer.has_free_space {
        HandoverReason::FullDisk
    } else if local.is_intact != peer.is_intact {
        HandoverReason::Corruption
    } else if local.may_win_cut != peer.may_win_cut {
        HandoverReason::FlappingLink
    } else if local.is_fast != peer.is_fast && local.role.is_permanent() {
        HandoverReason::Slowness
    } else {
        HandoverReason::Placement
    })
}

/// A healthy peer that [`choose_leader`] has chosen.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Successor {
    pub rank: LeaderRank,
    /// No learner is to replace it.
    pub is_second_node: bool,
    pub healthy_duration: Duration,
    /// Its lookups are slow until it has merged its key index.
    pub has_fragmented_key_index: bool,
}

/// Returns whether a paired leader should hand over its leadership to `successor` now.
pub(crate) fn is_handover_due(config: &ShardConfig, reason: HandoverReason, successor: Successor) -> bool {
    let Successor { rank, is_second_node, healthy_duration, has_fragmented_key_index } = successor;
    rank.is_running
        && match reason {
            HandoverReason::Shutdown => true,
            // Calls reach only the nodes that the placement lists.
            HandoverReason::FullDisk | HandoverReason::Corruption => rank.role != PlacementRole::Unlisted,
            HandoverReason::FlappingLink | HandoverReason::Slowness => is_second_node,
            HandoverReason::Placement => {
                is_second_node && healthy_duration >= config.leader_return_delay && !has_fragmented_key_index
            }
        }
}

#[cfg(test)]
mod tests {
    use super::HandoverReason::*;
    use super::LeaderChoice::*;
    use super::PlacementRole::*;
    use super::*;

    /// `faults` has any of the words "stopping", "full", "corrupt", "yielding" and "slow".
    fn create_rank((role, faults): (PlacementRole, &str)) -> LeaderRank {
        let [is_running, has_free_space, is_intact, may_win_cut, is_fast] =
            ["stopping", "full", "corrupt", "yielding", "slow"].map(|fault| !faults.contains(fault));
        LeaderRank { is_running, has_free_space, is_intact, may_win_cut, is_fast, role }
    }

    #[test]
    fn each_criterion_outweighs_all_later_ones() {
        for case @ (local, peer, expects_append, expected) in [
            ((Primary, ""), (Secondary, ""), false, Local),
            ((Secondary, ""), (Primary, ""), false, Peer(Placement)),
            ((Secondary, "corrupt"), (Primary, "corrupt"), false, Peer(Placement)),
            ((Primary, "slow"), (Secondary, ""), false, Peer(Slowness)),
            ((Secondary, "slow"), (Primary, "slow"), false, Peer(Placement)),
            ((Primary, "slow"), (Secondary, "yielding"), false, Local),
            ((Primary, "slow"), (Leaving, ""), false, Local),
            ((Leaving, ""), (Secondary, "slow"), false, Peer(Placement)),
            ((Primary, "yielding"), (Secondary, ""), false, Peer(FlappingLink)),
            ((Primary, "yielding"), (Secondary, "corrupt"), false, Local),
            ((Primary, "corrupt"), (Secondary, ""), false, Peer(Corruption)),
            ((Primary, "full"), (Secondary, "corrupt"), false, Peer(FullDisk)),
            ((Primary, "full corrupt"), (Secondary, "full"), false, Peer(Corruption)),
            ((Primary, "stopping"), (Unlisted, "full corrupt"), false, Peer(Shutdown)),
            ((Secondary, "full"), (Primary, "full"), false, Either),
            ((Leaving, "full"), (Primary, "full"), false, Peer(Placement)),
            ((Unlisted, ""), (Unlisted, ""), false, Either),
            ((Primary, "corrupt"), (Leaving, ""), false, Peer(Corruption)),
            ((Primary, "full"), (Leaving, ""), false, Local),
            ((Primary, "full"), (Leaving, ""), true, Peer(FullDisk)),
            ((Leaving, ""), (Secondary, "full"), true, Local),
            ((Leaving, ""), (Secondary, "full"), false, Peer(Placement)),
            ((Leaving, ""), (Primary, "full corrupt"), false, Local),
        ] {
            assert_eq!(choose_leader(create_rank(local), create_rank(peer), expects_append), expected, "{case:?}");
        }
    }

    #[test]
    fn both_replicas_choose_the_same_leader() {
        let create_ranks = |role| {
            (0..32).map(move |bits| LeaderRank {
                is_running: bits & 1 > 0,
                has_free_space: bits & 2 > 0,
                is_intact: bits & 4 > 0,
                may_win_cut: bits & 8 > 0,
                is_fast: bits & 16 > 0,
                role,
            })
        };
        let ranks = [Unlisted, Leaving, Secondary, Primary].into_iter().flat_map(create_ranks);
        for (first, second) in ranks.clone().flat_map(|first| ranks.clone().map(move |second| (first, second))) {
            for expects_append in [false, true] {
                let choices =
                    (choose_leader(first, second, expects_append), choose_leader(second, first, expects_append));
                assert!(
                    matches!(choices, (Local, Peer(_)) | (Peer(_), Local) | (Either, Either)),
                    "{first:?}, {second:?}"
                );
            }
        }
    }

    #[test]
    fn only_a_handover_for_the_placement_waits_until_the_successor_is_stable() {
        let config = ShardConfig::default();
        let stable = Successor {
            rank: create_rank((Primary, "")),
            is_second_node: true,
            healthy_duration: config.leader_return_delay,
            has_fragmented_key_index: false,
        };
        for (successor, expected) in [
            (stable, [true; 4]),
            (Successor { healthy_duration: config.leader_return_delay / 2, ..stable }, [true, true, true, false]),
            (Successor { has_fragmented_key_index: true, ..stable }, [true, true, true, false]),
            (
                Successor { rank: create_rank((Leaving, "")), is_second_node: false, ..stable },
                [true, true, true, false],
            ),
            (
                Successor { rank: create_rank((Unlisted, "")), is_second_node: false, ..stable },
                [true, false, false, false],
            ),
            (Successor { rank: create_rank((Primary, "stopping")), ..stable }, [false; 4]),
        ] {
            let results =
                [Shutdown, FullDisk, Corruption, Placement].map(|reason| is_handover_due(&config, reason, successor));
            assert_eq!(results, expected, "{successor:?}");
        }
    }
}
