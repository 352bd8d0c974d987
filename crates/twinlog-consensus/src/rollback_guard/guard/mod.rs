//! The state of R17 in one process, and what the node may do in it.

mod calls;
mod confirmation;
mod probes;
mod relays;
mod transit;
mod verdict;

use std::{collections::VecDeque, time::Duration};

pub use self::confirmation::WriteRequestId;
use self::{confirmation::Requests, probes::SentProbe, relays::RelayUse, transit::TransitEstimate};
use crate::{
    CounterCallId, DiskCheckResult, InactiveReason, MonotonicTime, RecordConfig, RecordKey, RecordRequest, RecordStamp,
    RecordState, StoreLoss, VersionedRecord,
};

/// After this many failed writes, a process whose disk is current calls registers without having written the record.
/// A store that only answers reads then still lets a rebooted follower rejoin.
const MAX_FAILED_CLAIMS: u8 = 3;

/// R17 for one process.
///
/// It writes each stamp to the WAL before it sends it, so the store never holds a value that the current disk does
/// not know. Every batch of register calls reads the record too, and its replies count only if that reading passes.
///
/// In each loop iteration, call [`Self::handle_timeout`], [`Self::start_due_probe`] and then [`Self::start_due_work`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RollbackGuard {
    config: RecordConfig,
    state: RecordState,
    standing: Standing,
    /// The newest value that the store has shown to this process.
    newest: Option<VersionedRecord>,
    /// The latest values that the store has held since the process became [`Standing::Claimed`], oldest first.
    claimed_stamps: VecDeque<RecordStamp>,
    /// False if the record must be read before the next write.
    is_observation_current: bool,
    store_loss: Option<StoreLoss>,
    /// The stamp of the next write.
    proposal: Option<Proposal>,
    /// The stamps that this process has proposed since the last confirmation.
    unconfirmed_proposal_count: u32,
    /// The write that succeeds only if the store really holds the outdated value of the latest reading.
    rollback_test: Option<RecordRequest>,
    next_rollback_test_at: MonotonicTime,
    call: Option<PendingCall>,
    last_call_at: MonotonicTime,
    last_probe: SentProbe,
    /// The highest latency of the recent calls.
    round_trip: Duration,
    /// Follows a lower latency at once, and a higher one slowly.
    typical_round_trip: Duration,
    transit: TransitEstimate,
    relay_use: RelayUse,
    requests: Requests,
    /// When the latest call was sent that has confirmed a write of this process.
    last_confirmed_at: Option<MonotonicTime>,
    failure_count: u8,
    next_read_at: MonotonicTime,
    last_store_contact_at: MonotonicTime,
    next_write_at: MonotonicTime,
    last_proposal_at: MonotonicTime,
    /// The end of a pause that no reading has followed yet.
    resumed_at: Option<MonotonicTime>,
    /// When the latest call was sent that has returned a reading of the current store.
    last_read_at: Option<MonotonicTime>,
    is_claim_required: bool,
    is_stopping: bool,
    is_disk_full: bool,
}

/// How far the record has shown this process to be the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Standing {
    /// The process started without a restart marker, and has not read the record.
    Unchecked,
    /// The record is this disk's. The process that wrote it may still run on a copy, and would soon write again.
    Watching { until: MonotonicTime },
    /// Nothing speaks against the disk, and the process tries to write the record.
    Claiming { failed_write_count: u8 },
    /// The store has held only this process's values since its claim.
    Claimed,
    /// Another copy of the disk has written the record. It was seen to change `change_count` times.
    Superseded { verdict: DiskCheckResult, adoption_at: MonotonicTime, change_count: u8 },
    /// The other copy runs, and has the better claim. Only a restart ends this.
    Duplicate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Proposal {
    pub stamp: RecordStamp,
    pub is_durable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct PendingCall {
    pub sent_at: MonotonicTime,
    pub deadline: MonotonicTime,
    pub is_read: bool,
}

impl RollbackGuard {
    /// Creates the guard of a process from the last saved `state`. `is_disk_vouched_for` is true if the restart
    /// marker matched the disk, or the disk is new. The process may then work with its peers without the store.
    pub fn new(config: RecordConfig, state: RecordState, is_disk_vouched_for: bool) -> Self {
        let mut guard = Self {
            config,
            state,
            standing: if is_disk_vouched_for {
                Standing::Claiming { failed_write_count: 0 }
            } else {
                Standing::Unchecked
            },
            newest: None,
            claimed_stamps: VecDeque::new(),
            is_observation_current: false,
            store_loss: None,
            proposal: None,
            unconfirmed_proposal_count: 0,
            rollback_test: None,
            next_rollback_test_at: MonotonicTime(0),
            call: None,
            last_call_at: MonotonicTime(0),
            last_probe: SentProbe::default(),
            round_trip: Duration::ZERO,
            typical_round_trip: Duration::ZERO,
            transit: TransitEstimate::default(),
            relay_use: RelayUse::default(),
            requests: Requests::default(),
            last_confirmed_at: None,
            failure_count: 0,
            next_read_at: MonotonicTime(0),
            last_store_contact_at: MonotonicTime::default(),
            next_write_at: MonotonicTime(0),
            last_proposal_at: MonotonicTime(0),
            resumed_at: None,
            last_read_at: None,
            is_claim_required: false,
            is_stopping: false,
            is_disk_full: false,
        };
        guard.set_config(config);
        guard
    }

    /// Applies new cluster metadata. A new store identity (R13) starts a new record.
    pub fn set_config(&mut self, config: RecordConfig) {
        self.config = config;
        if self.state.store_id == config.store_id {
            return;
        }
        self.state = RecordState { store_id: config.store_id, ..RecordState::default() };
        self.standing = match self.standing {
            Standing::Claiming { .. } | Standing::Claimed => Standing::Claiming { failed_write_count: 0 },
            Standing::Unchecked | Standing::Watching { .. } => Standing::Unchecked,
            // The other copy must get the chance to write the new record first.
            Standing::Superseded { verdict, change_count, .. } => {
                Standing::Superseded { verdict, adoption_at: MonotonicTime(u64::MAX), change_count }
            }
            Standing::Duplicate => Standing::Duplicate,
        };
        (self.newest, self.store_loss, self.proposal, self.call) = (None, None, None, None);
        (self.rollback_test, self.last_read_at, self.unconfirmed_proposal_count) = (None, None, 0);
        self.requests.reset_counters();
        (self.last_confirmed_at, self.relay_use.recorded_at) = (None, None);
        self.is_observation_current = false;
        (self.next_read_at, self.next_write_at) = (MonotonicTime(0), MonotonicTime(0));
    }

    /// Returns the call_id for a reading that is requested at `now`, such as that of a batch of register calls.
    pub fn create_call_id(&self, now: MonotonicTime) -> CounterCallId {
        let round = self.requests.started_round;
        CounterCallId {
            key: self.get_key(),
            newest_stamp: self.get_newest_stamp(),
            round,
            sent_at: now,
            is_probe: false,
            may_use_relay: false,
            is_deferrable: false,
        }
    }

    /// Returns why the process must not dial its peers. It answers those that dial it, which its replicas can do
    /// safely, because each of them waits for its register.
    pub fn get_inactive_reason(&self) -> Option<InactiveReason> {
        match self.standing {
            Standing::Claiming { .. } | Standing::Claimed => None,
            Standing::Unchecked | Standing::Watching { .. } => Some(InactiveReason::Checking),
            Standing::Superseded { .. } => Some(InactiveReason::Superseded {
                stored_counter: self.get_newest_counter(),
                expected_counter: self.state.confirmed_stamp.counter,
            }),
            Standing::Duplicate => Some(InactiveReason::Duplicate),
        }
    }

    /// Returns whether register calls may be sent. Those to a lost store may, so that the replicas report the loss.
    pub fn may_call_registers(&self) -> bool {
        self.store_loss.is_some() || self.is_claim_settled()
    }

    /// Returns the number of recently failed calls, up to 2, or 0 if the store has answered since the last of them.
    /// `sent_count` calls have been made since its last answer.
    pub fn count_unanswered_calls(&self, sent_count: u8) -> u8 {
        let failure_count = self.failure_count.min(sent_count.saturating_sub(self.call.is_some().into()));
        if self.is_observation_current || self.store_loss.is_some() { 0 } else { failure_count }
    }

    /// Returns whether the current store has answered a reading, and so has shown whether the disk is old.
    pub fn has_read_record(&self) -> bool {
        self.last_read_at.is_some()
    }

    /// Returns whether the store has answered a reading that was requested at `time` or later.
    pub fn has_read_record_since(&self, time: MonotonicTime) -> bool {
        self.last_read_at >= Some(time)
    }

    /// Returns whether the process has read the record, and has written it if [`Self::require_claim`] asks for that.
    pub fn is_disk_checked(&self) -> bool {
        let awaits_claim = self.is_claim_required && self.standing != Standing::Claimed && self.store_loss.is_none();
        self.has_read_record() && !awaits_claim
    }

    /// Reports that a log ends in a solo epoch. If this disk is a copy, only a write of the record stops the reads of
    /// the original, so no number of failed writes replaces it.
    pub fn require_claim(&mut self) {
        self.is_claim_required = true;
    }

    /// Returns why the store is lost, as the last reading showed it.
    pub fn get_store_loss(&self) -> Option<StoreLoss> {
        self.store_loss
    }

    /// Returns the counter of this disk's last confirmed write, or 0.
    pub fn get_confirmed_counter(&self) -> u64 {
        self.state.confirmed_stamp.counter
    }

    /// Returns the last confirmed stamp, if there is one and the process is active.
    pub fn find_active_stamp(&self) -> Option<RecordStamp> {
        Some(self.state.confirmed_stamp).filter(|stamp| stamp.counter > 0 && self.get_inactive_reason().is_none())
    }

    /// Returns the highest counter that this disk has proposed, or has seen in the store.
    pub fn get_highest_counter(&self) -> u64 {
        let proposed_counter = self.state.proposed_stamps.last().map_or(0, |stamp| stamp.counter);
        proposed_counter.max(self.get_newest_counter())
    }

    /// Returns the key of the record in the current store.
    pub fn get_key(&self) -> RecordKey {
        RecordKey { store_id: self.config.store_id, replica_id: self.config.process_id.replica_id }
    }

    /// Returns whether a graceful stop has nothing to wait for: its write has succeeded, or none can.
    pub fn is_stop_recorded(&self) -> bool {
        let is_claimed = matches!(self.standing, Standing::Claimed);
        !is_claimed || self.store_loss.is_some() || self.newest.as_ref().is_some_and(|stored| stored.record.is_stopped)
    }

    /// Reports whether the disk is full. It then takes no appends, and its last space is for trims, so the periodic
    /// writes end after the next one. Reads continue.
    pub fn set_disk_full(&mut self, is_disk_full: bool) {
        if self.is_disk_full && !is_disk_full {
            self.next_write_at = self.next_write_at.min(self.last_proposal_at + self.config.period);
        }
        self.is_disk_full = is_disk_full;
    }

    /// Reports that the process did not run for `pause`, in which a copy of the node may have taken over.
    pub fn handle_pause(&mut self, now: MonotonicTime, pause: Duration) {
        if pause >= self.config.period {
            self.resumed_at = Some(now);
            self.is_observation_current = false;
            self.call = None;
            self.next_read_at = now;
        }
    }

    /// Requests the last write of a graceful stop, after which every earlier copy of the disk is detected.
    pub fn begin_stop(&mut self) {
        self.is_stopping = true;
        self.unconfirmed_proposal_count = 0;
        self.proposal = None;
        self.next_write_at = MonotonicTime(0);
    }

    fn is_claim_settled(&self) -> bool {
        match self.standing {
            Standing::Claimed => true,
            Standing::Claiming { failed_write_count } => failed_write_count == MAX_FAILED_CLAIMS,
            _ => false,
        }
    }

    fn is_revocation_due(&self) -> bool {
        matches!(self.store_loss, Some(StoreLoss::RolledBack { .. }))
    }

    /// Returns the newest stamp that the store is known to have held. No reading sets `newest` to an older one.
    fn get_newest_stamp(&self) -> RecordStamp {
        self.newest.as_ref().map_or(self.state.confirmed_stamp, |stored| stored.record.stamp)
    }

    fn get_newest_counter(&self) -> u64 {
        self.get_newest_stamp().counter
    }
}
