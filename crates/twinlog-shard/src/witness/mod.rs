//! The node's calls on the witness: registers, probes and the record of the rollback guard.

mod campaign_reads;
mod interface;
mod record_waits;
mod rollback;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinlog_consensus::{
    CounterCallId, GroupId, MonotonicTime, RecordReading, RecordRound, RegisterReply, RegisterRequest, RegisterTrust,
    ReplicaId, RollbackGuard, WriteRequestId,
};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness_scheduler::{BatchResult, Priority, ProbeId, ProbeScheduler, ProbeSequence, RegisterScheduler};

use self::campaign_reads::CampaignReads;
pub(crate) use self::interface::{RegisterCaller, RegisterPause, WitnessEvent, WitnessIo};
use self::record_waits::RecordWaits;
pub(crate) use self::rollback::{RollbackDriver, STARTUP_CHECK_TIMEOUT};
use crate::interface::Output;

/// Each call that the witness has just answered quickly allows this many more campaign reads in flight.
const READS_PER_FAST_CALL: usize = 2;

/// Schedules every call of the node on the witness. Drain [`Self::poll_event`] after each call with a [`WitnessIo`].
pub(crate) struct WitnessDriver {
    registers: RegisterScheduler,
    /// The senders of each group's register calls, in the order of their replies.
    register_callers: BTreeMap<GroupId, VecDeque<RegisterCaller>>,
    campaign_reads: CampaignReads<RegisterCaller>,
    probes: ProbeScheduler,
    rollback: RollbackDriver,
    waits: RecordWaits,
}

impl WitnessDriver {
    pub fn new(mut registers: RegisterScheduler, probes: ProbeScheduler, rollback: RollbackDriver) -> Self {
        registers.set_node_count(rollback.get_node_count());
        let waits = RecordWaits::new(rollback.get_guard());
        Self {
            registers,
            register_callers: BTreeMap::new(),
            campaign_reads: CampaignReads::new(),
            probes,
            rollback,
            waits,
        }
    }

    pub fn get_registers(&self) -> &RegisterScheduler {
        &self.registers
    }

    pub fn get_probes(&self) -> &ProbeScheduler {
        &self.probes
    }

    pub fn get_rollback_driver(&self) -> &RollbackDriver {
        &self.rollback
    }

    pub fn get_rollback_guard(&self) -> &RollbackGuard {
        self.rollback.get_guard()
    }

    pub fn get_waits(&self) -> &RecordWaits {
        &self.waits
    }

    pub fn get_waits_mut(&mut self) -> &mut RecordWaits {
        &mut self.waits
    }

    /// Queues a call, whose reply [`Self::poll_register_reply`] returns with `caller`.
    pub fn call_register(
        &mut self,
        group_id: GroupId,
        caller: RegisterCaller,
        request: RegisterRequest,
        priority: Priority,
    ) {
        self.register_callers.entry(group_id).or_default().push_back(caller);
        self.registers.submit(group_id, request, priority);
    }

    /// Does the same for a replica that does not lead, and whose peer is suspected.
    pub fn call_register_for_campaign(
        &mut self,
        group_id: GroupId,
        caller: RegisterCaller,
        request: RegisterRequest,
        priority: Priority,
    ) {
        if request == RegisterRequest::Read {
            return self.campaign_reads.queue_read(group_id, caller, priority);
        }
        self.campaign_reads.record_vote(group_id);
        self.call_register(group_id, caller, request, priority);
    }

    /// Raises the queued register calls of `group_id` to at least `priority`.
    pub fn raise_priority(&mut self, group_id: GroupId, priority: Priority) {
        self.campaign_reads.raise_priority(group_id, priority);
        self.registers.raise_priority(group_id, priority);
    }

    /// See [`CampaignReads::set_limited`].
    pub fn set_campaign_reads_limited(&mut self, is_limited: bool) {
        self.campaign_reads.set_limited(is_limited);
    }

    /// See [`CampaignReads::is_probably_fenced`].
    pub fn is_probably_fenced(&self, group_id: GroupId, peer: ReplicaId) -> bool {
        self.campaign_reads.is_probably_fenced(group_id, peer)
    }

    /// Returns whether a solo leader may log a call. Otherwise `group_id` is resumed after the next confirmation.
    pub fn require_capacity(&mut self, now: MonotonicTime, memory_budget_bytes: u64, group_id: GroupId) -> bool {
        let round_trip = self.rollback.get_guard().get_slow_round_trip();
        self.waits.require_capacity(now, round_trip, memory_budget_bytes, group_id)
    }

    /// Returns whether the store has confirmed none of the periodic reads of a node with a solo leader for `timeout`.
    pub fn are_solo_reads_overdue(&self, now: MonotonicTime, timeout: Duration) -> bool {
        self.waits.get_unconfirmed_duration(now) >= timeout + self.rollback.get_period()
    }

    /// See [`ProbeScheduler::request_contact`].
    pub fn request_contact(&mut self, sequence: ProbeSequence) {
        self.probes.request_contact(sequence);
    }

    /// See [`ProbeScheduler::cancel_requests`].
    pub fn cancel_contact_requests(&mut self) {
        self.probes.cancel_requests();
    }

    pub fn set_metadata(&mut self, metadata: &ClusterMetadata) {
        self.rollback.set_metadata(metadata);
        self.probes.set_node_count(metadata.nodes.len());
        self.registers.set_node_count(metadata.nodes.len());
    }

    /// Reports that the process did not run for `pause`.
    pub fn handle_pause(&mut self, now: MonotonicTime, pause: Duration) {
        self.rollback.get_guard_mut().handle_pause(now, pause);
    }

    /// Requests a call on the record that has not been sent yet, and returns its round.
    pub fn request_record_read(&mut self) -> RecordRound {
        let round = self.get_rollback_guard().get_next_round();
        self.rollback.get_guard_mut().request_round(round);
        round
    }

    /// See [`RollbackGuard::request_write`].
    pub fn request_record_write(&mut self, now: MonotonicTime) -> WriteRequestId {
        self.rollback.get_guard_mut().request_write(now)
    }

    /// Requests the last write of the record, for a graceful stop.
    pub fn begin_stop(&mut self) {
        self.rollback.get_guard_mut().begin_stop();
    }

    /// `reading` is `None` if the call has failed.
    pub fn handle_record_reply(&mut self, io: &mut WitnessIo, call_id: CounterCallId, reading: Option<RecordReading>) {
        self.rollback.handle_reply(io, call_id, reading);
    }

    /// Accepts the replies of a batch as far as its reading of the record allows.
    pub fn handle_register_batch(
        &mut self,
        io: &mut WitnessIo,
        mut result: BatchResult,
        call_id: CounterCallId,
        reading: Option<RecordReading>,
    ) {
        match reading.map_or(RegisterTrust::Unknown, |reading| self.rollback.handle_reading(io, call_id, reading)) {
            RegisterTrust::Trusted => {}
            RegisterTrust::Unknown => result.replies.clear(),
            RegisterTrust::StoreLost => result.replies.fill(RegisterReply::Missing),
        }
        self.registers.complete_batch(io.now.monotonic, result);
    }

    pub fn handle_probe_reply(&mut self, now: MonotonicTime, probe_id: ProbeId) {
        self.rollback.get_guard_mut().handle_store_contact(now);
        self.probes.complete_probe(now, probe_id, true);
    }

    pub fn handle_probe_failure(&mut self, now: MonotonicTime, probe_id: ProbeId) {
        self.probes.complete_probe(now, probe_id, false);
    }

    /// Gives up the batches of register calls whose deadline has passed.
    pub fn handle_register_timeouts(&mut self, now: MonotonicTime) {
        self.registers.handle_timeouts(now);
    }

    pub fn poll_register_reply(&mut self) -> Option<(RegisterCaller, RegisterReply)> {
        let (group_id, reply) = self.registers.poll_reply()?;
        self.campaign_reads.record_reply(group_id, &reply);
        let callers = self.register_callers.get_mut(&group_id).expect("the scheduler answers only submitted calls");
        let caller = callers.pop_front().expect("an empty queue of callers is removed");
        if callers.is_empty() {
            self.register_callers.remove(&group_id);
        }
        Some((caller, reply))
    }

    /// Makes the calls on the record that this loop iteration needs.
    pub fn start_record_calls(&mut self, io: &mut WitnessIo, has_solo_leader: bool) {
        self.waits.submit_requests(io.now.monotonic, self.rollback.get_guard_mut(), has_solo_leader);
        self.rollback.start_due_work(io, has_solo_leader);
    }

    /// Returns the next event. What a reading shows about the disk or the witness precedes what it confirms.
    pub fn poll_event(&mut self, now: MonotonicTime) -> Option<WitnessEvent> {
        self.rollback.poll_event().or_else(|| self.waits.poll_event(now, self.rollback.get_guard()))
    }

    /// Outputs the probes that are due, and the register calls unless they wait for `hold`.
    pub fn output_calls(&mut self, io: &mut WitnessIo, hold: Option<RegisterPause>) {
        let now = io.now.monotonic;
        self.submit_campaign_reads(now);
        self.registers.set_held(now, hold.is_some());
        if let Some(RegisterPause::Probe(sequence)) = hold {
            self.probes.request_contact(sequence);
        }
        while let Some(probe_id) = self.probes.poll_probe(now) {
            io.counters.witness_probes += 1;
            io.outputs.push(Output::Probe(probe_id));
        }
        while self.may_call_registers(hold)
            && let Some(batch) = self.registers.poll_batch(now)
        {
            io.outputs.push(Output::RegisterBatch { batch, call_id: self.get_rollback_guard().create_call_id(now) });
        }
    }

    /// Returns when the next call or timeout is due. See [`Self::output_calls`] for `hold`.
    pub fn get_next_deadline(&self, hold: Option<RegisterPause>) -> Option<MonotonicTime> {
        let register_deadline = self.registers.get_next_deadline().filter(|_| self.may_call_registers(hold));
        let deadlines =
            [register_deadline, self.probes.get_next_deadline(), self.get_rollback_guard().get_next_deadline()];
        deadlines.into_iter().flatten().min()
    }

    fn submit_campaign_reads(&mut self, now: MonotonicTime) {
        let max_group_count =
            self.rollback.get_slow_call_limit() as usize + self.registers.count_fast_calls(now) * READS_PER_FAST_CALL;
        while let Some((group_id, priority, callers)) = self.campaign_reads.pop_reads(max_group_count) {
            for caller in callers {
                self.call_register(group_id, caller, RegisterRequest::Read, priority);
            }
        }
    }

    fn may_call_registers(&self, hold: Option<RegisterPause>) -> bool {
        self.get_rollback_guard().may_call_registers() && hold.is_none()
    }
}
