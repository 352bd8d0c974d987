//! What a node knows about a cut between the racks, and what it tells the other nodes of its rack.
//!
//! Most nodes of a large cluster have no call during the detection. Notices, which flood the links to the holders of
//! tails, make them act together with the nodes that have one.

use twinlog_consensus::MonotonicTime;
use twinlog_witness_scheduler::ProbeSequence;

use crate::config::ShardConfig;
use crate::policy::rack::{TakeoverInput, TakeoverStage, choose_takeover_stage};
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
    is_preferred: bool,
    detected_at: MonotonicTime,
    stage: TakeoverStage,
    stage_started_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct RackCutMonitor {
    /// Taken when the pings of all peers in the other rack became overdue.
    pub probe_sequence: Option<ProbeSequence>,
    takeover: Option<Takeover>,
    last_call_at: Option<MonotonicTime>,
    /// When the last notice was accepted, indexed by `RackNotice::is_takeover`.
    notice_times: [Option<MonotonicTime>; 2],
    unsent_notice: Option<RackNotice>,
}

impl RackCutMonitor {
    pub fn get_stage(&self) -> TakeoverStage {
        self.takeover.as_ref().map_or(TakeoverStage::PerGroup, |takeover| takeover.stage)
    }

    pub fn is_cut(&self) -> bool {
        self.takeover.is_some()
    }

    pub fn record_client_call(&mut self, now: MonotonicTime) {
        self.last_call_at = Some(now);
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

    /// `is_preferred` is about this node's rack.
    pub fn start_cut(&mut self, now: MonotonicTime, is_preferred: bool) {
        self.takeover =
            Some(Takeover { is_preferred, detected_at: now, stage: TakeoverStage::Waiting, stage_started_at: now });
    }

    pub fn end_cut(&mut self) {
        self.takeover = None;
    }

    /// Enters the stage that is due. Returns true if a call to this node has started the takeover.
    pub fn advance_stage(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        has_unfinished_fence: impl FnOnce() -> bool,
    ) -> bool {
        let Some(Takeover { is_preferred, detected_at, stage, stage_started_at }) = self.takeover else { return false };
        // The cut began at least a rack timeout before its detection.
        let has_call = self.last_call_at.is_some_and(|time| time + get_rack_timeout(config) / 2 >= detected_at);
        let has_notice = self.has_takeover_notice(detected_at, config);
        let input = TakeoverInput {
            stage,
            stage_duration: now.duration_since(stage_started_at),
            cut_duration: now.duration_since(detected_at),
            is_preferred,
            has_client_contact: has_call || has_notice,
        };
        let next_stage = choose_takeover_stage(config, input, has_unfinished_fence);
        if next_stage == stage {
            return false;
        }
        self.takeover = Some(Takeover { is_preferred, detected_at, stage: next_stage, stage_started_at: now });
        next_stage == TakeoverStage::Fencing && has_call && !has_notice
    }

    /// Returns when [`Self::advance_stage`] must be called before the next tick.
    pub fn get_next_deadline(&self, now: MonotonicTime, config: &ShardConfig) -> Option<MonotonicTime> {
        let takeover = self.takeover.as_ref().filter(|takeover| takeover.stage == TakeoverStage::Waiting)?;
        (1..).map(|count| takeover.detected_at + get_rack_timeout(config) / 2 * count).find(|time| *time > now)
    }
}
