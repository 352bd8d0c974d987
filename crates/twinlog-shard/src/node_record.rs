//! Connects the node's [`RecordKeeper`] (R17) to the WAL, the replicas, the register calls and the probes.

use std::mem::{discriminant, replace};
use std::time::Duration;

use bytes::Bytes;
use rand::RngCore;
use twinlog_consensus::{
    DiskVerdict, InactiveReason, MonotonicTime, RecordConfig, RecordContext, RecordKeeper, RecordOutput, RecordReading,
    RecordState, RecordTicket, RegisterReply, RegisterTrust, StoreId, StoreLoss,
};
use twinlog_storage::{DiskStatus, FormatVersion, WriteSequence};
use twinlog_witness::{BatchResult, ProbeId, RecordSchedule};

use crate::host::Host;
use crate::{Output, Shard};

/// The first byte of the saved state.
const STATE_FORMAT_VERSION: u8 = 2;

/// The keeper, and what the shard tracks for it.
pub(crate) struct NodeRecordDriver {
    keeper: RecordKeeper,
    schedule: RecordSchedule,
    /// Makes the nonces of two processes differ.
    nonce_secret: u64,
    /// The last save of the keeper's state, until it is durable.
    pending_save: Option<WriteSequence>,
    /// The newest answered probe, while the keeper wants a reading first.
    held_probe_id: Option<ProbeId>,
    /// The value of the counter `single_copy_acks` that the keeper has been told of.
    single_copy_ack_count: u64,
    /// The state on which the shard has acted.
    reported_inactive_reason: Option<InactiveReason>,
    reported_store_loss: Option<StoreLoss>,
}

impl NodeRecordDriver {
    /// Restores the keeper from the state that storage has recovered. Stops the node if that is unreadable.
    pub fn new(host: &mut Host, schedule: RecordSchedule, disk_status: DiskStatus) -> Self {
        let state = decode_state(host.storage.get_node_state()).unwrap_or_else(|cause| {
            host.fail_node(format!("the saved state of the node's record is unreadable: {cause}"));
            RecordState::default()
        });
        let keeper = RecordKeeper::new(create_config(host, schedule), state, disk_status == DiskStatus::Intact);
        Self {
            reported_inactive_reason: keeper.get_inactive_reason(),
            reported_store_loss: None,
            keeper,
            schedule,
            nonce_secret: host.random.next_u64(),
            pending_save: None,
            held_probe_id: None,
            single_copy_ack_count: 0,
        }
    }

    /// Returns the keeper, for its queries.
    pub fn get_keeper(&self) -> &RecordKeeper {
        &self.keeper
    }

    /// Returns the time between two writes of the record.
    pub fn get_period(&self, host: &Host) -> Duration {
        self.schedule.get_period(host.metadata.nodes.len())
    }

    /// Applies the current metadata and format version.
    pub fn update_config(&mut self, host: &Host) {
        self.keeper.set_config(create_config(host, self.schedule));
    }

    pub fn handle_pause(&mut self, now: MonotonicTime, pause: Duration) {
        self.keeper.handle_pause(now, pause);
    }

    pub fn begin_stop(&mut self) {
        self.keeper.begin_stop();
    }

    /// Returns whether the last write of a graceful stop is in the store, and its confirmation in the WAL.
    pub fn is_stop_recorded(&self) -> bool {
        self.keeper.is_stop_recorded() && self.pending_save.is_none()
    }
}

impl Shard {
    /// Runs the keeper's part of a loop iteration.
    pub(crate) fn advance_node_record(&mut self) {
        let (host, driver) = (&mut self.host, &mut self.node_record);
        let now = host.now.monotonic;
        if driver.pending_save.take_if(|sequence| *sequence <= host.storage.get_durable_sequence()).is_some() {
            driver.keeper.handle_saves_durable();
        }
        if driver.single_copy_ack_count != host.counters.single_copy_acks {
            driver.single_copy_ack_count = host.counters.single_copy_acks;
            driver.keeper.handle_single_copy_write();
        }
        driver.keeper.set_disk_full(host.storage.get_pressure().is_disk_full);
        driver.keeper.handle_timeout(now);
        self.step_keeper(RecordKeeper::start_due_work);
    }

    pub(crate) fn handle_record_reply(&mut self, ticket: RecordTicket, reading: Option<RecordReading>) {
        self.step_keeper(|keeper, context| keeper.handle_reply(context, ticket, reading));
    }

    /// Passes on the replies of a batch as far as its reading of the record allows.
    pub(crate) fn handle_register_batch(
        &mut self,
        mut result: BatchResult,
        ticket: RecordTicket,
        reading: Option<RecordReading>,
    ) {
        let trust = match reading {
            Some(reading) => self.step_keeper(|keeper, context| keeper.handle_reading(context, ticket, reading)),
            None => RegisterTrust::Unknown,
        };
        match trust {
            RegisterTrust::Trusted => {}
            RegisterTrust::Unknown => result.replies.clear(),
            RegisterTrust::StoreLost => result.replies.fill(RegisterReply::Missing),
        }
        self.host.registers.complete_batch(self.host.now.monotonic, result);
    }

    pub(crate) fn handle_probe_result(&mut self, probe_id: ProbeId, is_answered: bool) {
        if is_answered && !self.node_record.keeper.is_probe_sufficient() {
            self.node_record.held_probe_id = self.node_record.held_probe_id.max(Some(probe_id));
        } else {
            self.host.probes.complete_probe(self.host.now.monotonic, probe_id, is_answered);
        }
    }

    /// Makes one call on the keeper, and acts on its outputs and its new state.
    fn step_keeper<T>(&mut self, call: impl FnOnce(&mut RecordKeeper, &mut RecordContext) -> T) -> T {
        let (now, mut outputs) = (self.host.now, Vec::new());
        // A machine that is cloned with its memory has the same secret, but not the same nanosecond.
        let nonce = self.node_record.nonce_secret ^ now.monotonic.0;
        let mut context = RecordContext { now: now.monotonic, unix_ms: now.unix_ms, nonce, outputs: &mut outputs };
        let result = call(&mut self.node_record.keeper, &mut context);
        for output in outputs {
            match output {
                RecordOutput::Save(state) => {
                    self.node_record.pending_save = Some(self.host.storage.save_node_state(encode_state(&state)));
                }
                RecordOutput::Call { ticket, request } => {
                    self.host.outputs.push(Output::RecordCall { ticket, request })
                }
                RecordOutput::DistrustDisk(verdict) => self.distrust_disk(verdict),
            }
        }
        self.apply_keeper_state();
        result
    }

    fn distrust_disk(&mut self, verdict: DiskVerdict) {
        tracing::error!(
            ?verdict,
            "another copy of this disk has written the node's record, so its replicas stop leading and voting"
        );
        let host = &mut self.host;
        self.groups.for_each_group(|group| {
            group.step_replica(host, |replica, context| replica.distrust_disk(context, verdict));
        });
    }

    fn apply_keeper_state(&mut self) {
        let (host, driver) = (&mut self.host, &mut self.node_record);
        if driver.keeper.is_probe_sufficient()
            && let Some(probe_id) = driver.held_probe_id.take()
        {
            host.probes.complete_probe(host.now.monotonic, probe_id, true);
        }
        let store_loss = driver.keeper.get_store_loss();
        if replace(&mut driver.reported_store_loss, store_loss) != store_loss {
            match store_loss {
                Some(cause) => tracing::error!(%cause, "the witness store is lost, and no group can fail over"),
                None => tracing::info!("the witness store is usable again"),
            }
        }
        let reason = driver.keeper.get_inactive_reason();
        let previous_reason = replace(&mut driver.reported_inactive_reason, reason);
        if previous_reason.as_ref().map(discriminant) != reason.as_ref().map(discriminant) {
            match reason {
                Some(cause) => tracing::error!(%cause, "the node is inactive"),
                None => tracing::info!("the node's record shows no other running copy, so the node is active"),
            }
            host.peers.is_outdated = true;
        }
    }
}

fn create_config(host: &Host, schedule: RecordSchedule) -> RecordConfig {
    let node_count = host.metadata.nodes.len();
    RecordConfig {
        process_id: host.process_id,
        store_id: StoreId(host.metadata.store_id),
        may_write: host.get_format_version() >= FormatVersion::V2,
        period: schedule.get_period(node_count),
        single_copy_period: schedule.get_single_copy_period(node_count),
    }
}

fn encode_state(state: &RecordState) -> Bytes {
    postcard::to_extend(state, vec![STATE_FORMAT_VERSION]).expect("a vector accepts any state").into()
}

/// Empty bytes are the state of a disk that has never proposed a stamp.
fn decode_state(bytes: &[u8]) -> Result<RecordState, String> {
    match bytes.split_first() {
        None => Ok(RecordState::default()),
        Some((&STATE_FORMAT_VERSION, encoded)) => postcard::from_bytes(encoded).map_err(|error| error.to_string()),
        Some((version, _)) => Err(format!("its format version is {version}, expected {STATE_FORMAT_VERSION}")),
    }
}
