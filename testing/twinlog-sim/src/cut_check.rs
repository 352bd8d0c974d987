//! Checks which side of a cut gets the groups, if nothing else has failed.

use std::time::Duration;

use twinlog_consensus::CommitMode;

use crate::{Fault, FaultId, Simulation, Target, Violation, event::Event, violation::require};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Simulation {
    /// Starts the checks of `fault`, if it cuts a healthy cluster.
    pub(crate) fn start_cut_check(&mut self, fault_id: FaultId, fault: Fault) {
        let has_other_cut = self.faults.values().filter(|fault| find_cut_sides(**fault).is_some()).count() > 1;
        self.has_had_other_fault |= has_other_cut || !(is_neutral(fault) || find_cut_sides(fault).is_some());
        if self.has_had_other_fault || find_cut_sides(fault).is_none() {
            return;
        }
        let is_paired_across_racks =
            |group| self.find_pair(group).is_some_and(|[leader, follower]| leader % 2 != follower % 2);
        if self.get_metadata().version == 1
            && !self.has_limited_disk()
            && (0..self.config.group_count).all(is_paired_across_racks)
        {
            self.schedule(CHECK_INTERVAL, Event::CheckCut(fault_id));
        }
    }

    /// Requires that only one rack commits alone in a rack cut, and that an isolated node leaves every group to its peer.
    pub(crate) fn check_cut(&mut self, fault_id: FaultId) -> Result<(), Violation> {
        let sides = self.faults.get(&fault_id).and_then(|fault| find_cut_sides(*fault));
        let Some(sides) = sides.filter(|_| !self.has_had_other_fault && self.get_metadata().version == 1) else {
            return Ok(());
        };
        let solo_leaders = Vec::from_iter((0..self.config.group_count).flat_map(|group| {
            let replicas = self.list_replicas(group);
            replicas
                .filter(|(_, replica)| replica.get_commit_mode() == Some(CommitMode::Solo))
                .map(move |(node_id, _)| (group, node_id))
        }));
        let has_solo_leader =
            |side: Target| solo_leaders.iter().any(|(_, node_id)| side.contains(Target::Node(*node_id)));
        let is_violated = match sides {
            // A node without another in its rack cannot tell its isolation from a rack cut.
            [node @ Target::Node(_), _] => self.config.node_count >= 4 && has_solo_leader(node),
            racks => self.config.shard.fail_over_to_one_rack && racks.into_iter().all(has_solo_leader),
        };
        require!(!is_violated, Liveness, "the cut of {sides:?} leaves these groups and solo leaders: {solo_leaders:?}");
        self.statistics.add_count("cut_checks", 1);
        self.schedule(CHECK_INTERVAL, Event::CheckCut(fault_id));
        Ok(())
    }
}

/// Returns the sides of a cut between the racks, or between one node and all others.
fn find_cut_sides(fault: Fault) -> Option<[Target; 2]> {
    let (Fault::Cut { from, to } | Fault::RejectingCut { from, to }) = fault else { return None };
    match (from, to) {
        (Target::Rack(first), Target::Rack(second)) if first != second => Some([from, to]),
        (Target::Node(_), Target::AllNodes) => Some([from, to]),
        _ => None,
    }
}

/// Returns whether `fault` leaves both sides of a cut able to take over.
fn is_neutral(fault: Fault) -> bool {
    match fault {
        Fault::Cut { from, to } => from == Target::Clients || to == Target::Clients,
        Fault::WitnessDelay { reply_loss, .. } => reply_loss == 0.0,
        Fault::WitnessLimit { .. } | Fault::WrongClock { .. } => true,
        _ => false,
    }
}
