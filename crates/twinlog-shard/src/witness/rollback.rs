//! Connects the node's [`RollbackGuard`] (R17) to the WAL and to the witness.

use std::collections::VecDeque;
use std::mem::{discriminant, replace};
use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{
    CounterCallId, DiskCheckResult, InactiveReason, MonotonicTime, ProcessId, RecordConfig, RecordContext,
    RecordOutput, RecordReading, RecordRequest, RecordState, RegisterTrust, RegisterVersion, RollbackGuard, StoreId,
    StoreLoss,
};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_storage::{DiskStatus, RecoveredReplica, WriteSequence};
use twinlog_witness_scheduler::RecordSchedule;

use super::interface::{WitnessEvent, WitnessIo};
use crate::interface::Output;

/// How long a starting node waits for the store before it reports that, or applies `trust_restart_marker`.
pub(crate) const STARTUP_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// The first byte of the saved state.
const STATE_FORMAT_VERSION: u8 = 2;

/// A node with a solo leader reads its record this often per period, so that it revokes a restored store soon also if it is idle.
const SOLO_READS_PER_PERIOD: u32 = 4;

/// The guard, and what the shard tracks for it.
pub(crate) struct RollbackDriver {
    guard: RollbackGuard,
    process_id: ProcessId,
    period: Duration,
    node_count: usize,
    schedule: RecordSchedule,
    /// Makes the nonces of two processes differ.
    nonce_secret: u64,
    /// The last save of the guard's state, until it is durable.
    pending_save: Option<WriteSequence>,
    /// Set while the node opens no peer link without a reading of its record.
    is_startup_check_due: bool,
    /// When the node reports that it waits for that reading.
    startup_check_deadline: Option<MonotonicTime>,
    next_solo_read_at: MonotonicTime,
    /// The version of the store's identity in the last reading.
    identity_version: Option<RegisterVersion>,
    /// The calls on the record since the last one was answered.
    sent_call_count: u8,
    /// The state that has been logged.
    reported_inactive_reason: Option<InactiveReason>,
    reported_store_loss: Option<StoreLoss>,
    events: VecDeque<WitnessEvent>,
}

impl RollbackDriver {
    /// Restores the guard from `state`. Call [`Self::start_disk_check`] next.
    pub fn new(
        process_id: ProcessId,
        schedule: RecordSchedule,
        metadata: &ClusterMetadata,
        state: RecordState,
        disk_status: DiskStatus,
        nonce_secret: u64,
    ) -> Self {
        let config = create_config(process_id, schedule, metadata);
        let guard = RollbackGuard::new(config, state, disk_status == DiskStatus::Intact);
        Self {
            reported_inactive_reason: guard.get_inactive_reason(),
            reported_store_loss: None,
            guard,
            process_id,
            period: config.period,
            node_count: metadata.nodes.len(),
            schedule,
            nonce_secret,
            pending_save: None,
            is_startup_check_due: disk_status == DiskStatus::Intact,
            startup_check_deadline: None,
            next_solo_read_at: MonotonicTime::default(),
            identity_version: None,
            sent_call_count: 0,
            events: VecDeque::new(),
        }
    }

    /// Empty bytes are the state of a disk that has never proposed a stamp.
    pub fn decode_state(bytes: &[u8]) -> Result<RecordState, String> {
        match bytes.split_first() {
            None => Ok(RecordState::default()),
            Some((&STATE_FORMAT_VERSION, encoded)) => postcard::from_bytes(encoded).map_err(|error| error.to_string()),
            Some((version, _)) => Err(format!("its format version is {version}, expected {STATE_FORMAT_VERSION}")),
        }
    }

    /// Decides what the record must show before the recovered `replicas` may reach their peers.
    pub fn start_disk_check(&mut self, now: MonotonicTime, replicas: &[RecoveredReplica]) {
        if replicas.iter().any(|replica| replica.summary.get_last_epoch_start().is_some_and(|start| start.is_solo)) {
            self.guard.require_claim();
        }
        // New replicas, and those of a disk without a matching marker, wait for their registers (R10.1).
        self.is_startup_check_due &= !replicas.is_empty();
        self.startup_check_deadline = Some(now + STARTUP_CHECK_TIMEOUT);
    }

    pub fn may_open_links(&self) -> bool {
        self.guard.is_disk_checked() || !self.is_startup_check_due
    }

    /// See [`RollbackGuard::count_unanswered_calls`].
    pub fn count_unanswered_calls(&self) -> u8 {
        self.guard.count_unanswered_calls(self.sent_call_count)
    }

    /// Returns the time between two writes of the record.
    pub fn get_period(&self) -> Duration {
        self.period
    }

    /// Returns whether the last write of a graceful stop is in the store, and its confirmation in the WAL.
    pub fn is_stop_recorded(&self) -> bool {
        self.guard.is_stop_recorded() && self.pending_save.is_none()
    }

    /// See [`RecordSchedule::get_slow_call_limit`].
    pub(super) fn get_slow_call_limit(&self) -> u32 {
        RecordSchedule::get_slow_call_limit(self.node_count)
    }

    pub(super) fn get_node_count(&self) -> usize {
        self.node_count
    }

    pub(super) fn get_guard(&self) -> &RollbackGuard {
        &self.guard
    }

    pub(super) fn get_guard_mut(&mut self) -> &mut RollbackGuard {
        &mut self.guard
    }

    pub(super) fn poll_event(&mut self) -> Option<WitnessEvent> {
        self.events.pop_front()
    }

    pub(super) fn set_metadata(&mut self, metadata: &ClusterMetadata) {
        let config = create_config(self.process_id, self.schedule, metadata);
        (self.period, self.node_count) = (config.period, metadata.nodes.len());
        self.guard.set_config(config);
    }

    /// Runs the guard's part of a loop iteration.
    pub(super) fn start_due_work(&mut self, io: &mut WitnessIo, has_solo_leader: bool) {
        let now = io.now.monotonic;
        if self.pending_save.take_if(|sequence| *sequence <= io.storage.get_durable_sequence()).is_some() {
            self.guard.handle_saves_durable();
        }
        self.check_startup_timeout(io);
        if has_solo_leader && now >= self.next_solo_read_at {
            self.next_solo_read_at = now + self.period / SOLO_READS_PER_PERIOD;
            self.guard.request_round(self.guard.get_next_round());
        }
        self.guard.set_disk_full(io.storage.get_pressure().is_disk_full);
        self.guard.handle_timeout(now);
        self.step_guard(io, RollbackGuard::start_due_probe);
        self.step_guard(io, RollbackGuard::start_due_work);
    }

    pub(super) fn handle_reply(&mut self, io: &mut WitnessIo, call_id: CounterCallId, reading: Option<RecordReading>) {
        if let Some(reading) = &reading {
            self.sent_call_count = 0;
            self.check_identity_version(reading);
        }
        self.step_guard(io, |guard, context| guard.handle_reply(context, call_id, reading));
    }

    /// Handles the reading of a batch of register calls.
    pub(super) fn handle_reading(
        &mut self,
        io: &mut WitnessIo,
        call_id: CounterCallId,
        reading: RecordReading,
    ) -> RegisterTrust {
        self.check_identity_version(&reading);
        self.step_guard(io, |guard, context| guard.handle_reading(context, call_id, reading))
    }

    fn check_identity_version(&mut self, reading: &RecordReading) {
        let Some(version) = &reading.identity_version else { return };
        if self.identity_version.replace(version.clone()).is_some_and(|previous| previous != *version) {
            self.events.push_back(WitnessEvent::IdentityChanged);
        }
    }

    fn check_startup_timeout(&mut self, io: &WitnessIo) {
        let is_overdue = self.startup_check_deadline.take_if(|deadline| *deadline <= io.now.monotonic).is_some();
        if !is_overdue || self.may_open_links() {
            return;
        }
        if io.config.trust_restart_marker {
            tracing::warn!(
                "the witness store does not answer, and shard.trust_restart_marker lets the node start without it"
            );
            self.is_startup_check_due = false;
        } else {
            tracing::error!(
                "the node serves nothing until the witness store has shown that its data directory is current; if no other \
                 copy of it has run, restart the node with --set shard.trust_restart_marker=true"
            );
        }
    }

    /// Makes one call on the guard, and acts on its outputs and its new state.
    fn step_guard<T>(
        &mut self,
        io: &mut WitnessIo,
        call: impl FnOnce(&mut RollbackGuard, &mut RecordContext) -> T,
    ) -> T {
        let (now, mut outputs) = (io.now, Vec::new());
        // A machine that is cloned with its memory has the same secret, but not the same nanosecond.
        let nonce = self.nonce_secret ^ now.monotonic.0;
        let mut context = RecordContext { now: now.monotonic, unix_ms: now.unix_ms, nonce, outputs: &mut outputs };
        let result = call(&mut self.guard, &mut context);
        for output in outputs {
            match output {
                RecordOutput::Save(state) => {
                    self.pending_save = Some(io.storage.save_node_state(encode_state(&state)));
                }
                RecordOutput::Call { call_id, request } => {
                    io.counters.witness_record_calls += 1;
                    io.counters.witness_record_writes += u64::from(request != RecordRequest::Read);
                    self.sent_call_count = self.sent_call_count.saturating_add(1);
                    io.outputs.push(Output::RecordCall { call_id, request })
                }
                RecordOutput::ReportOutdatedReading { stored_counter, expected_counter } => tracing::warn!(
                    stored_counter,
                    expected_counter,
                    "ignoring an outdated reply of the witness store; unless the store is now reported as lost, a proxy \
                     or cache has answered in its place"
                ),
                RecordOutput::InvalidateDisk(verdict) => self.invalidate_disk(io, verdict),
            }
        }
        self.report_guard_state();
        result
    }

    fn invalidate_disk(&mut self, io: &mut WitnessIo, verdict: DiskCheckResult) {
        tracing::error!(
            ?verdict,
            "another copy of this disk has written the node's record, so its replicas stop leading and voting"
        );
        io.storage.mark_superseded();
        self.events.push_back(WitnessEvent::DiskInvalidated(verdict));
    }

    fn report_guard_state(&mut self) {
        let store_loss = self.guard.get_store_loss();
        if replace(&mut self.reported_store_loss, store_loss) != store_loss {
            match store_loss {
                Some(cause) => tracing::error!(%cause, "the witness store is lost, and no group can fail over"),
                None => tracing::info!("the witness store is usable again"),
            }
        }
        let reason = self.guard.get_inactive_reason();
        let previous_reason = replace(&mut self.reported_inactive_reason, reason);
        if previous_reason.as_ref().map(discriminant) != reason.as_ref().map(discriminant) {
            match reason {
                Some(cause) => tracing::error!(%cause, "the node is inactive"),
                None => tracing::info!("the node's record shows no other running copy, so the node is active"),
            }
            self.events.push_back(WitnessEvent::ActivityChanged);
        }
    }
}

fn create_config(process_id: ProcessId, schedule: RecordSchedule, metadata: &ClusterMetadata) -> RecordConfig {
    schedule.create_config(process_id, StoreId(metadata.store_id), metadata.nodes.len())
}

fn encode_state(state: &RecordState) -> Bytes {
    postcard::to_extend(state, vec![STATE_FORMAT_VERSION]).expect("a vector accepts any state").into()
}
