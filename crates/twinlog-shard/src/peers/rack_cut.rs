//! What a node knows about a cut between the racks, and what it tells the other nodes of its rack.
//!
//! Most nodes of a large cluster have no call during the detection. Notices, which flood the links to the holders of
//! tails, make them act together with the nodes that have one.

use twinlog_consensus::MonotonicTime;
use twinlog_witness_scheduler::ProbeSequence;

use super::TakeoverPreparation;
use super::load_meter::LoadMeter;
use crate::config::ShardConfig;
use crate::policy::rack::{
    NodeLoad, TakeoverInput, TakeoverRole, TakeoverStage, choose_takeover_stage, get_preparation_delay,
};
use crate::policy::timeouts::get_rack_timeout;

/// Says that the other rack is silent. The recipient pings its own peers there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RackNotice {
    /// The first sender has detected a cut, and takes over for a client.
    pub is_takeover: bool,
    /// The links that the notice may still cross, including the current one.
    pub hop_limit: u32,
}

struct Takeover {
    role: TakeoverRole,
    detected_at: MonotonicTime,
    stage: TakeoverStage,
    stage_started_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct RackCutMonitor {
    /// Taken when the pings of all peers in the other rack became overdue.
    pub probe_sequence: Option<ProbeSequence>,
    takeover: Option<Takeover>,
    /// The latest preparation, and when it expires.
    preparation: Option<(TakeoverPreparation, MonotonicTime)>,
    /// Set if the next check of the pings confirms a cut.
    is_cut_imminent: bool,
    next_imminent_cut_at: MonotonicTime,
    preparation_due_at: Option<MonotonicTime>,
    load: LoadMeter,
    last_call_at: Option<MonotonicTime>,
    /// When the last notice was accepted, indexed by `RackNotice::is_takeover`.
    notice_times: [Option<MonotonicTime>; 2],
    unsent_notice: Option<RackNotice>,
}

impl RackCutMonitor {
    pub fn get_stage(&self) -> TakeoverStage {
        self.takeover.as_ref().map_or(TakeoverStage::PerGroup, |takeover| takeover.stage)
    }

    /// Returns whether the second rack awaits the result of its fences. Its votes need no flush, so they would overtake the
    /// fences of a first rack with slow disks.
    pub fn are_campaigns_deferred(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.takeover.as_ref().is_some_and(|takeover| {
            (takeover.role, takeover.stage) == (TakeoverRole::Second, TakeoverStage::Fencing)
                && now < takeover.stage_started_at + get_rack_timeout(config)
        })
    }

    pub fn is_cut(&self) -> bool {
        self.takeover.is_some()
    }

    pub fn record_client_call(&mut self, now: MonotonicTime) {
        self.last_call_at = Some(now);
        self.load.record_call(now);
    }

    pub fn record_forwarding_client(&mut self, now: MonotonicTime) {
        self.load.record_forwarding_client(now);
    }

    pub fn get_load(&self, now: MonotonicTime) -> NodeLoad {
        self.load.get_load(now)
    }

    /// Counts once per rack timeout, because the choice of a role visits all groups.
    pub fn record_imminent_cut(&mut self, now: MonotonicTime, config: &ShardConfig) {
        if now >= self.next_imminent_cut_at {
            (self.is_cut_imminent, self.next_imminent_cut_at) = (true, now + get_rack_timeout(config));
        }
    }

    pub fn take_imminent_cut(&mut self) -> bool {
        std::mem::take(&mut self.is_cut_imminent)
    }

    /// Returns whether a preparation must start: on request, or at its time in a cut. None starts until the previous one
    /// has expired, which limits the reads of false alarms.
    pub fn poll_preparation_start(&mut self, now: MonotonicTime, is_requested: bool) -> bool {
        self.preparation.take_if(|(_, expiry_time)| now >= *expiry_time);
        let is_due = self.preparation_due_at.take_if(|due_at| now >= *due_at).is_some();
        (is_requested || is_due) && self.preparation.is_none()
    }

    pub fn start_preparation(&mut self, now: MonotonicTime, config: &ShardConfig, preparation: TakeoverPreparation) {
        self.preparation = Some((preparation, now + config.campaign_timeout));
    }

    pub fn get_preparation(&mut self) -> Option<&mut TakeoverPreparation> {
        self.preparation.as_mut().map(|(preparation, _)| preparation)
    }

    /// Queues `notice` for the own rack. Returns false, and drops it, if one of its kind has just been accepted.
    pub fn accept_notice(&mut self, now: MonotonicTime, config: &ShardConfig, notice: RackNotice) -> bool {
        let notice_time = &mut self.notice_times[usize::from(notice.is_takeover)];
        let is_new = notice_time.is_none_or(|time| now >= time + get_rack_timeout(config));
        if is_new {
            *notice_time = Some(now);
            self.unsent_notice = self.unsent_notice.max(Some(notice).filter(|notice| notice.hop_limit > 0));
        }
        is_new
    }

    pub fn take_unsent_notice(&mut self) -> Option<RackNotice> {
        self.unsent_notice.take()
    }

    /// Returns whether a node of this rack began to take over after `time`, or at most `fence_timeout` before it.
    pub fn has_takeover_notice(&self, time: MonotonicTime, config: &ShardConfig) -> bool {
        self.notice_times[usize::from(true)].is_some_and(|notice_time| notice_time + config.fence_timeout >= time)
    }

    pub fn start_cut(&mut self, now: MonotonicTime, config: &ShardConfig, role: TakeoverRole) {
        self.preparation_due_at = get_preparation_delay(config, role).map(|delay| now + delay);
        self.takeover = Some(Takeover { role, detected_at: now, stage: TakeoverStage::Waiting, stage_started_at: now });
    }

    pub fn end_cut(&mut self) {
        (self.takeover, self.preparation_due_at) = (None, None);
    }

    /// Enters the stage that is due. Returns true if a call to this node has started the takeover.
    pub fn advance_stage(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        has_unfinished_fence: impl FnOnce() -> bool,
    ) -> bool {
        let Some(Takeover { role, detected_at, stage, stage_started_at }) = self.takeover else { return false };
        // The cut began at least a rack timeout before its detection.
        let has_call = self.last_call_at.is_some_and(|time| time + get_rack_timeout(config) / 2 >= detected_at);
        let has_notice = self.has_takeover_notice(detected_at, config);
        let input = TakeoverInput {
            stage,
            stage_duration: now.duration_since(stage_started_at),
            cut_duration: now.duration_since(detected_at),
            role,
            has_client_contact: has_call || has_notice,
            is_prepared: self.preparation.as_ref().is_some_and(|(preparation, _)| preparation.has_succeeded()),
        };
        let next_stage = choose_takeover_stage(config, input, has_unfinished_fence);
        if next_stage == stage {
            return false;
        }
        self.takeover = Some(Takeover { role, detected_at, stage: next_stage, stage_started_at: now });
        stage < TakeoverStage::Fencing && next_stage >= TakeoverStage::Fencing && has_call && !has_notice
    }

    /// Returns when [`Self::advance_stage`] must be called before the next tick.
    pub fn get_next_deadline(&self, now: MonotonicTime, config: &ShardConfig) -> Option<MonotonicTime> {
        let is_timed =
            |takeover: &&Takeover| takeover.stage == TakeoverStage::Waiting || self.preparation_due_at.is_some();
        let takeover = self.takeover.as_ref().filter(is_timed)?;
        (1..).map(|count| takeover.detected_at + get_rack_timeout(config) / 2 * count).find(|time| *time > now)
    }
}
