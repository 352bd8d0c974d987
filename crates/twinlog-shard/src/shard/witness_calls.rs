//! Passes the results of the witness driver to the replicas.

use std::time::Duration;

use twinlog_consensus::{BlockedReason, Context, LogPosition, RecordStamp, Replica};

use super::Shard;
use crate::replica_handle::ReplicaHandle;
use crate::stages::CommitInput;
use crate::witness::{RegisterCaller, STARTUP_CHECK_TIMEOUT, WitnessDriver, WitnessEvent, WitnessIo};

impl Shard {
    /// How long a starting node waits for the store before it reports that, or applies `trust_restart_marker`.
    pub const STARTUP_CHECK_TIMEOUT: Duration = STARTUP_CHECK_TIMEOUT;

    /// Returns the last confirmed stamp of the node's record (R17), if this process may commit with its peers.
    pub fn find_committing_stamp(&self) -> Option<RecordStamp> {
        let may_open_links = self.context.witness.get_rollback_driver().may_open_links();
        self.get_rollback_guard().find_active_stamp().filter(|_| may_open_links)
    }

    /// Makes one call on the witness driver, and handles its events.
    pub(super) fn step_witness(&mut self, call: impl FnOnce(&mut WitnessDriver, &mut WitnessIo)) {
        let context = &mut self.context;
        let mut io = WitnessIo {
            now: context.now,
            config: &context.config,
            storage: &mut context.storage,
            counters: &mut context.counters,
            outputs: &mut context.outputs,
        };
        call(&mut context.witness, &mut io);
        while let Some(event) = self.context.witness.poll_event(self.context.now.monotonic) {
            self.handle_witness_event(event);
        }
    }

    pub(super) fn handle_register_replies(&mut self) {
        self.context.witness.handle_register_timeouts(self.context.now.monotonic);
        while let Some((caller, reply)) = self.context.witness.poll_register_reply() {
            self.context.stages.slow_writes.set_current_input(CommitInput::WitnessReply);
            match caller {
                RegisterCaller::Replica(handle, tag) => {
                    if let Some(group) = self.groups.get_by_handle(handle) {
                        // A solo leader on a full disk verifies its fence again and again.
                        let was_solo = group.is_solo();
                        group.step_replica(&mut self.context, |replica, step_context| {
                            replica.handle_register_reply(step_context, tag, reply)
                        });
                        if !was_solo
                            && matches!(group.replica.get_status().blocked_reason, None | Some(BlockedReason::NoQuorum))
                        {
                            self.context.failure_monitor.record_useful_reply(self.context.now.monotonic);
                        }
                    }
                }
                RegisterCaller::Holder(group_id) => {
                    self.context.step_tails(|tails, io| tails.handle_register_reply(io, group_id, reply))
                }
            }
        }
    }

    fn confirm_positions(
        &mut self,
        positions: Vec<(ReplicaHandle, LogPosition)>,
        wait_duration: Duration,
        confirm: fn(&mut Replica, &mut Context, LogPosition),
    ) {
        self.context.stages.record_probe_wait(wait_duration);
        self.context.stages.slow_writes.set_current_input(CommitInput::WitnessReply);
        for (handle, position) in positions {
            if let Some(group) = self.groups.get_by_handle(handle) {
                group.confirm_entries(&mut self.context, |replica, step_context| {
                    confirm(replica, step_context, position)
                });
            }
        }
    }

    fn handle_witness_event(&mut self, event: WitnessEvent) {
        let context = &mut self.context;
        match event {
            WitnessEvent::IdentityChanged => {
                self.groups.for_each_group(|group| group.step_replica(context, Replica::verify_fence));
            }
            WitnessEvent::DiskInvalidated(verdict) => {
                self.groups.for_each_group(|group| {
                    group.step_replica(context, |replica, step_context| replica.invalidate_disk(step_context, verdict));
                });
                self.context.step_tails(|tails, io| tails.invalidate_disk(io, verdict));
            }
            WitnessEvent::ActivityChanged => context.peers.invalidate_needed_nodes(),
            WitnessEvent::EntriesRecorded { positions, wait_duration } => {
                self.confirm_positions(positions, wait_duration, Replica::handle_entries_recorded)
            }
            WitnessEvent::EntriesProbed { positions, wait_duration } => {
                self.confirm_positions(positions, wait_duration, Replica::handle_entries_probed)
            }
            WitnessEvent::GroupResumed(group_id) => {
                if let Some(group) = self.groups.get_mut(group_id) {
                    group.calls.request_reply_check();
                    group.mark_ready(context);
                }
            }
        }
    }
}
