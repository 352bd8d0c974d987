//! What a node knows about a cut between the racks, and what it tells the other nodes of its rack.
//!
//! Most nodes of a large cluster have no call during the detection. Notices, which flood the links to the holders of
//! tails, make them act together with the nodes that have one.

use twinlog_consensus::MonotonicTime;
use twinlog_witness_scheduler::ProbeSequence;

use super::rack_claim::{ClaimState, RackClaim};
use crate::config::ShardConfig;
use crate::peers::report::{NoticeKind, RackNotice};
use crate::policy::rack::{ClientContact, CutProperties, TakeoverStage, get_claim_delay};
use crate::policy::timeouts::get_rack_timeout;

/// The time in which the pings of all peers in the other rack are overdue. It becomes a [`Cut`] at their timeout.
pub(super) struct RackSilence {
    /// The probe that shows that the pause is not in this node's own network interface.
    pub probe_sequence: ProbeSequence,
    /// Set once the silence is unusual for these links. The node then collects what its claim needs, so that the claim takes one
    /// round trip from the timeout.
    pub claim: Option<RackClaim>,
}

/// One cut, from its detection until its links have returned.
pub(super) struct Cut {
    pub properties: CutProperties,
    pub detected_at: MonotonicTime,
    /// Calls from this time on have arrived during the cut.
    pub started_by: MonotonicTime,
    /// When the node pinged its own rack.
    pub pinged_at: MonotonicTime,
    /// Set once a node of this rack has answered during the cut, or if there is none.
    pub reaches_own_rack: bool,
    /// When the first link returned. The decision still applies to the others, which TCP delays.
    pub healed_at: Option<MonotonicTime>,
    pub claim: RackClaim,
}

impl Cut {
    fn get_decision_deadline(&self, config: &ShardConfig) -> MonotonicTime {
        self.detected_at + self.properties.remote_claim_lag + config.campaign_timeout * 2
    }

    pub fn are_idle_groups_delayed(&self, now: MonotonicTime) -> bool {
        now < self.detected_at + self.properties.idle_group_delay
    }
}

#[derive(Default)]
pub(super) struct RackCutMonitor {
    pub silence: Option<RackSilence>,
    /// Set from the failure of a peer in the other rack until another one there answers, or the cut is detected.
    pub unconfirmed_since: Option<MonotonicTime>,
    pub cut: Option<Cut>,
    /// Set if several peers in the other rack are suspected, and none is healthy. One peer is no evidence about its rack.
    pub is_other_rack_lost: bool,
    /// When a reading last showed a recent claim of the other rack, unless this rack has won since.
    pub lost_at: Option<MonotonicTime>,
    stage: TakeoverStage,
    last_writer_contact: Option<MonotonicTime>,
    last_reader_contact: Option<MonotonicTime>,
    /// When the last notice was accepted, indexed by `NoticeKind`.
    notice_times: [Option<MonotonicTime>; NoticeKind::COUNT],
    unsent_notice: Option<RackNotice>,
}

impl RackCutMonitor {
    pub fn get_stage(&self) -> TakeoverStage {
        self.stage
    }

    pub fn is_cut(&self) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.healed_at.is_none()) || self.is_other_rack_lost
    }

    /// Returns the claim that the current silence prepares, or else that of the cut.
    pub fn get_claim_mut(&mut self) -> Option<&mut RackClaim> {
        let prepared_claim = self.silence.as_mut().and_then(|silence| silence.claim.as_mut());
        prepared_claim.or(self.cut.as_mut().map(|cut| &mut cut.claim))
    }

    pub fn record_client_contact(&mut self, now: MonotonicTime, contact: ClientContact) {
        match contact {
            ClientContact::Writer => self.last_writer_contact = Some(now),
            ClientContact::Reader => self.last_reader_contact = Some(now),
            ClientContact::None => {}
        }
    }

    /// Returns the best contact from `start_time` on.
    pub fn get_client_contact(&self, start_time: MonotonicTime) -> ClientContact {
        let contacts =
            [(self.last_writer_contact, ClientContact::Writer), (self.last_reader_contact, ClientContact::Reader)];
        contacts
            .into_iter()
            .find(|(time, _)| *time >= Some(start_time))
            .map_or(ClientContact::None, |(_, contact)| contact)
    }

    /// Queues `notice` for the own rack. Returns false, and drops it, if one of its kind has just been accepted.
    pub fn accept_notice(&mut self, now: MonotonicTime, config: &ShardConfig, notice: RackNotice) -> bool {
        let notice_time = &mut self.notice_times[notice.kind as usize];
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

    /// Returns when the last notice of `kind` was accepted, if that is after `time`, or at most `fence_timeout` before it.
    pub fn find_notice(&self, kind: NoticeKind, time: MonotonicTime, config: &ShardConfig) -> Option<MonotonicTime> {
        self.notice_times[kind as usize].filter(|notice_time| *notice_time + config.fence_timeout >= time)
    }

    /// Returns when the next call on the key `takeover` is due.
    pub fn get_call_time(&self, config: &ShardConfig) -> Option<MonotonicTime> {
        let cut = self.cut.as_ref()?;
        let claim_delay =
            get_claim_delay(config, cut.properties, self.get_client_contact(cut.started_by), cut.reaches_own_rack);
        cut.claim.get_call_time(config, cut.detected_at + claim_delay)
    }

    /// Returns when a call or another stage is due.
    pub fn get_next_deadline(&self, config: &ShardConfig) -> Option<MonotonicTime> {
        let check_time = self.cut.as_ref().and_then(|cut| cut.claim.get_check_time());
        let check_time = check_time.filter(|_| self.stage == TakeoverStage::Yielding);
        self.get_call_time(config).into_iter().chain(check_time).min()
    }

    /// Enters the stage that is due, and returns whether it is another.
    pub fn update_stage(&mut self, now: MonotonicTime, config: &ShardConfig, is_store_late: bool) -> bool {
        let stage = match &self.cut {
            _ if self.unconfirmed_since.is_some() => TakeoverStage::Waiting,
            None => TakeoverStage::PerGroup,
            Some(cut) => match (cut.claim.get_state(), cut.claim.get_check_time()) {
                // Otherwise leaders must stop logging calls that they cannot commit. Their fences wait for the decision.
                (ClaimState::Undecided, _) if !is_store_late && now < cut.get_decision_deadline(config) => {
                    TakeoverStage::Waiting
                }
                (ClaimState::Undecided | ClaimState::Unused, _) => TakeoverStage::PerGroup,
                (ClaimState::Lost, _) => TakeoverStage::Yielding,
                (_, Some(check_time)) if now < check_time => TakeoverStage::Yielding,
                _ if cut.are_idle_groups_delayed(now) => TakeoverStage::PerGroup,
                (_, Some(since)) => TakeoverStage::Checking { since },
                _ if cut.claim.has_other_rack_acted(now, config, cut.properties.is_known_full) => {
                    TakeoverStage::Completing
                }
                (ClaimState::Won | ClaimState::Expired, None) => TakeoverStage::TakingOver,
            },
        };
        std::mem::replace(&mut self.stage, stage) != stage
    }
}
