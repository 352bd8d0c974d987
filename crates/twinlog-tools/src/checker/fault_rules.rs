//! What the fault schedule makes impossible, and the few failures that it makes acceptable.

use std::ops::Range;

use super::{OperationRef, ViolationKind};
use crate::{
    history::{FaultRecord, GroupLog, History, Outcome},
    workload::{Endpoint, FaultKind, WITNESS_PROCESS_COUNT},
};

/// The time for the copy itself, for a restart after another fault, and for the record's flush and write.
const RECORD_MARGIN_US: u64 = 3_000_000;

/// The faults, as they apply to one group.
pub(super) struct FaultRules<'a> {
    history: &'a History,
    log: &'a GroupLog,
    loss_windows: Vec<LossWindow>,
}

/// The writes that a lone survivor forgets when it reboots onto an old disk, which neither R10 nor R17 detects.
struct LossWindow {
    node_id: u32,
    /// From the copy to the end of the process.
    interval_us: Range<u64>,
    /// The records below this offset were on both replicas, so they must survive.
    two_copy_offset: u64,
}

/// Returns the rollbacks of `node_id` that come without a restart marker, and before its next record is certain.
fn find_undetectable_rollbacks(history: &History, node_id: u32) -> impl Iterator<Item = &FaultRecord> {
    history.faults.iter().filter(move |record| {
        let is_marker_deleted = history.faults.iter().any(|other| {
            let overlaps = other.span_us.start <= record.span_us.end && record.span_us.start <= other.span_us.end;
            other.fault.spec.reboot && has_target(other, node_id) && overlaps
        });
        record.fault.spec.kind == FaultKind::Rollback
            && has_target(record, node_id)
            && is_marker_deleted
            && !is_shown_by_record(history, record, node_id)
    })
}

/// Returns true if the node was able to write its record for long enough between the copy and `rollback` (R17).
fn is_shown_by_record(history: &History, rollback: &FaultRecord, node_id: u32) -> bool {
    let (Some(period_us), Some(copy_us)) = (history.settings.record_period_us, rollback.copy_us) else { return false };
    let end_us = rollback.span_us.start;
    let obstacles =
        history.faults.iter().filter(|record| can_delay_record(record, node_id) && record.span_us.start < end_us);
    let mut spans_us: Vec<_> =
        obstacles.map(|record| record.span_us.clone()).chain(std::iter::once(end_us..end_us)).collect();
    spans_us.sort_unstable_by_key(|span| span.start);
    let mut free_since_us = copy_us;
    spans_us.into_iter().any(|span| {
        let free_us = span.start.saturating_sub(free_since_us);
        free_since_us = free_since_us.max(span.end);
        free_us >= period_us + RECORD_MARGIN_US
    })
}

fn can_delay_record(record: &FaultRecord, node_id: u32) -> bool {
    let (fault, node) = (&record.fault, Endpoint::Node(node_id));
    let is_witness_affected = (0..WITNESS_PROCESS_COUNT).map(Endpoint::Witness).any(|witness| {
        fault.targets.contains(&witness) || fault.from.contains(&witness) || fault.to.contains(&witness)
    });
    is_witness_affected
        || fault.targets.contains(&node)
        || matches!(fault.spec.kind, FaultKind::WitnessDelay | FaultKind::WitnessLimit)
}

/// Returns true if a replica of the group rebooted onto an old disk that its record need not show.
pub(super) fn is_rollback_undetectable(history: &History, log: &GroupLog) -> bool {
    log.node_ids.iter().any(|node_id| find_undetectable_rollbacks(history, *node_id).next().is_some())
}

/// Returns true if the group is unpaired and R12 applies: the survivor's storage is gone or old, or the only replica
/// left is unverified.
pub fn accepts_unavailability(faults: &[FaultRecord], log: &GroupLog) -> bool {
    // A fault after which every group was paired again cannot be the cause.
    let get_faults = |node_id: u32| {
        (faults.iter())
            .filter(move |record| record.restored_us.is_none() && has_target(record, node_id))
            .map(|record| &record.fault.spec)
    };
    let is_destroyed = |node_id: &u32| get_faults(*node_id).any(|spec| spec.kind.destroys_storage());
    let is_rebooted = |node_id: &u32| get_faults(*node_id).any(|spec| spec.reboot);
    log.unpaired.as_ref().is_some_and(|unpaired| match unpaired.survivor_node_id {
        _ if unpaired.has_electable_replica => false,
        Some(node_id) => is_destroyed(&node_id),
        None => {
            log.node_ids.iter().any(is_destroyed)
                && log.node_ids.iter().all(|node_id| is_destroyed(node_id) || is_rebooted(node_id))
        }
    })
}

fn has_target(record: &FaultRecord, node_id: u32) -> bool {
    record.fault.targets.contains(&Endpoint::Node(node_id))
}

impl<'a> FaultRules<'a> {
    pub fn select_faults(history: &'a History, log: &'a GroupLog, operations: &[OperationRef<'_>]) -> Self {
        let mut loss_windows = Vec::new();
        for &node_id in &log.node_ids {
            for record in find_undetectable_rollbacks(history, node_id) {
                let end_us = record.effective_us.first().map_or(record.span_us.end, |interval| interval.start);
                let two_copy_offset = (operations.iter().map(|reference| reference.operation))
                    .filter(|operation| operation.kind.is_write() && operation.outcome == Outcome::Succeeded)
                    .filter(|operation| operation.get_end_us() < end_us)
                    .map(|operation| operation.offset.saturating_add(1))
                    .max()
                    .unwrap_or(0);
                loss_windows.push(LossWindow {
                    node_id,
                    interval_us: record.copy_us.unwrap_or(0)..end_us,
                    two_copy_offset,
                });
            }
        }
        Self { history, log, loss_windows }
    }

    /// Returns true if the operation is a single-copy write, or a read of one, that a rollback can have undone.
    pub fn accepts_loss(&self, reference: OperationRef<'_>) -> bool {
        let operation = reference.operation;
        let interval_us = reference.get_widened_interval();
        let is_write = operation.kind.is_write();
        self.loss_windows.iter().any(|window| {
            (!is_write || operation.outcome == Outcome::SucceededSingleCopy)
                && u32::from(operation.node_id) == window.node_id
                && operation.offset.saturating_add(is_write.into()) > window.two_copy_offset
                && interval_us.end >= window.interval_us.start
                && interval_us.start <= window.interval_us.end
        })
    }

    /// Returns the reason why the faults in effect rule out the acknowledgement of `writer`, if they do.
    pub fn find_impossible_acknowledgement(&self, writer: OperationRef<'_>) -> Option<(ViolationKind, &'static str)> {
        let interval_us = writer.get_widened_interval();
        self.get_covering_faults(&interval_us).next()?;
        let leader_id = u32::from(writer.operation.node_id);
        let leader = Endpoint::Node(leader_id);
        let get_peer_ids = || self.log.node_ids.iter().copied().filter(|node_id| *node_id != leader_id);
        let has_no_round_trip = |local: Endpoint, remote: Endpoint, interval_us: &Range<u64>| {
            self.is_blocked(local, remote, interval_us) || self.is_blocked(remote, local, interval_us)
        };
        let contact_us = interval_us.start.saturating_sub(self.history.settings.contact_grace_us)..interval_us.end;
        let lacks_store = |local: Endpoint| {
            (0..WITNESS_PROCESS_COUNT).all(|index| has_no_round_trip(local, Endpoint::Witness(index), &contact_us))
        };
        let mut relays = (0..self.history.settings.relay_count).map(Endpoint::Relay);
        if get_peer_ids().all(|peer_id| has_no_round_trip(leader, Endpoint::Node(peer_id), &interval_us))
            && lacks_store(leader)
            && relays.all(|relay| has_no_round_trip(leader, relay, &contact_us) || lacks_store(relay))
        {
            return Some((ViolationKind::IsolatedAcknowledgement, "the node reached neither its peer nor the witness"));
        }
        let cannot_flush = |node_id: u32| {
            self.get_covering_faults(&interval_us).any(|record| {
                let spec = &record.fault.spec;
                let is_slower =
                    spec.delay_ms.is_some_and(|delay_ms| delay_ms * 1e3 > writer.operation.duration_us.into());
                spec.kind == FaultKind::SlowDisk && has_target(record, node_id) && is_slower
            })
        };
        if cannot_flush(leader_id) {
            return Some((ViolationKind::NotDurable, "a flush of the node took longer than the whole call"));
        }
        let cannot_hold_copy = |peer_id: u32| {
            let peer = Endpoint::Node(peer_id);
            cannot_flush(peer_id)
                || (self.is_blocked(leader, peer, &interval_us) && self.is_blocked(peer, leader, &interval_us))
        };
        (writer.operation.outcome == Outcome::Succeeded && get_peer_ids().all(cannot_hold_copy))
            .then_some((ViolationKind::NotDurable, "the reply states two copies, but the peer cannot have flushed one"))
    }

    /// Returns true if nothing can have passed from `sender` to `receiver` at any time in `interval_us`.
    fn is_blocked(&self, sender: Endpoint, receiver: Endpoint, interval_us: &Range<u64>) -> bool {
        self.get_covering_faults(interval_us).map(|record| &record.fault).any(|fault| match fault.spec.kind {
            FaultKind::Cut => fault.affects_link(sender, receiver),
            kind if kind.halts_process() => fault.targets.contains(&sender) || fault.targets.contains(&receiver),
            _ => false,
        })
    }

    fn get_covering_faults(&self, interval_us: &Range<u64>) -> impl Iterator<Item = &FaultRecord> {
        self.history.faults.iter().filter(|record| {
            (record.effective_us.iter()).any(|span| span.start <= interval_us.start && interval_us.end <= span.end)
        })
    }
}
