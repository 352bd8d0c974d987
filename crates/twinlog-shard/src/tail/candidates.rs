//! Chooses the holder for the solo leaders of this node (T1).

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use smallvec::SmallVec;
use twinlog_consensus::{
    GroupId, LogIndex, MonotonicTime, NodeId, ProcessId, ReplicaId, TailKey, TailReply, TailReplyBody,
};
use twinlog_core::Backoff;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_storage::WriteSequence;

use crate::config::ShardConfig;
use crate::interface::LinkId;
use crate::peers::PeerTable;
use crate::slowness::SlownessMonitor;

/// The most former candidates of each rack to which the node keeps a connection, so that it can move its tails away from them.
const MAX_RETIRED_COUNT: usize = 2;
/// A holder is replaced if its acknowledgement is this much later than the leader's own flush. It doubles with each such
/// replacement, because on overloaded machines the fences would only add to the delays.
const ACKNOWLEDGEMENT_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_millis(1600));
/// The timeout grows by this many round trips of a slow witness, whose queue the fences of a replacement would lengthen.
const ROUND_TRIPS_PER_TIMEOUT: u32 = 4;
/// It also grows by this many of the leader's own flushes. A holder on an equally slow disk may have just started another flush.
const FLUSHES_PER_TIMEOUT: u32 = 2;
/// Each change of holder costs a fence per group, so a holder that has failed is not chosen again at once.
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(64));
/// Credits wait while the nodes of the other rack are excluded. A slow one also stays unusable until it has answered.
const MAX_SLOW_REMOTE_EXCLUSION: Duration = Duration::from_secs(2);
/// Failures are consecutive unless a candidate could be chosen for this long between them.
const STABLE_DURATION: Duration = Duration::from_secs(60);

/// A connection on which a holder accepts appends.
#[derive(Clone, Copy, PartialEq, Eq)]
struct HolderLink {
    link_id: LinkId,
    process: ProcessId,
    /// The holder stops or is no longer a candidate, so it gets no new tail.
    is_leaving: bool,
}

/// The one append at a time whose acknowledgement is timed.
struct TimedAppend {
    link_id: LinkId,
    key: TailKey,
    last_index: LogIndex,
    /// The leader's own write of the same entries.
    sequence: WriteSequence,
    /// Set once that write is durable.
    deadline: Option<MonotonicTime>,
}

struct Candidate {
    node_id: NodeId,
    /// `None` while the node is disconnected, suspected, full or slow.
    link: Option<HolderLink>,
    /// The process that `link` would have if its acknowledgement were not overdue.
    serving_process: Option<ProcessId>,
    timed_append: Option<TimedAppend>,
    backoff: Backoff,
    excluded_until: MonotonicTime,
    /// The last connection that `link` has had.
    last_link_id: Option<LinkId>,
    /// The node drains, or an added node precedes it.
    is_retired: bool,
    /// The node is in the other rack, so it holds only the tails of groups with transfers (T10) or a slow peer (B1).
    is_remote: bool,
    /// The node's peers find it slow, so it is the last choice in its rack.
    is_slow: bool,
}

impl Candidate {
    fn new(node_id: NodeId, is_remote: bool) -> Self {
        Self {
            node_id,
            link: None,
            serving_process: None,
            timed_append: None,
            backoff: FAILURE_BACKOFF,
            excluded_until: MonotonicTime(0),
            last_link_id: None,
            is_retired: false,
            is_remote,
            is_slow: false,
        }
    }

    /// Returns the node's process if it may get a new tail.
    fn find_eligible_process(&self, now: MonotonicTime) -> Option<ProcessId> {
        Some(self.link.filter(|link| !link.is_leaving && now >= self.excluded_until)?.process)
    }

    fn find_link(
        &mut self,
        now: MonotonicTime,
        peers: &PeerTable,
        durable_sequence: WriteSequence,
        timeout: Duration,
    ) -> Option<HolderLink> {
        let link = peers.get_healthy_link(self.node_id);
        self.serving_process = link.map(|link| link.remote).filter(|process| !peers.is_disk_full(process.replica_id));
        let link = link?;
        self.timed_append.take_if(|append| append.link_id != link.id);
        let flushed_append = self.timed_append.as_mut().filter(|append| append.sequence <= durable_sequence);
        let is_slow = flushed_append.is_some_and(|append| now >= *append.deadline.get_or_insert(now + timeout));
        let is_usable = !is_slow && self.serving_process.is_some();
        is_usable.then_some(HolderLink {
            link_id: link.id,
            process: link.remote,
            is_leaving: self.is_retired || peers.is_stopping(self.node_id),
        })
    }
}

/// The next nodes of this node's rack and some of the other rack, each in the order of preference.
#[derive(Default)]
pub(crate) struct HolderCandidates {
    candidates: Vec<Candidate>,
    chosen_holder: Option<ProcessId>,
    /// The eligible candidates of the other rack.
    remote_holders: SmallVec<[ProcessId; 3]>,
    /// Set once the node has had a replica with transfers, or a slow peer.
    needs_other_rack: bool,
    has_changed: bool,
    /// The suspected holders whose close a replica awaits.
    watched_holders: BTreeSet<ReplicaId>,
    /// The consecutive replacements of a slow holder, and the time of the last.
    timeout_count: u32,
    last_timeout_at: MonotonicTime,
}

impl HolderCandidates {
    pub(super) fn set_metadata(&mut self, metadata: &ClusterMetadata, own_node_id: NodeId) {
        let mut previous = mem::take(&mut self.candidates);
        let local_ids = metadata.list_holder_candidates(own_node_id.0).into_iter().map(|id| (NodeId(id), false));
        let remote_ids = metadata.list_remote_holder_candidates(own_node_id.0).into_iter().map(|id| (NodeId(id), true));
        for (node_id, is_remote) in local_ids.chain(remote_ids) {
            let kept = previous.extract_if(.., |candidate| candidate.node_id == node_id).next();
            self.candidates.push(Candidate {
                is_retired: false,
                is_remote,
                ..kept.unwrap_or_else(|| Candidate::new(node_id, is_remote))
            });
        }
        self.has_changed |= !previous.is_empty();
        previous.retain(|candidate| metadata.find_node(candidate.node_id.0).is_some());
        for is_remote in [false, true] {
            let retired = previous.extract_if(.., |candidate| candidate.is_remote == is_remote).take(MAX_RETIRED_COUNT);
            self.candidates.extend(retired.map(|candidate| Candidate { is_retired: true, ..candidate }));
        }
    }

    /// Makes the node use its candidates in the other rack. Returns whether it must now connect to them.
    pub(super) fn require_other_rack(&mut self) -> bool {
        !mem::replace(&mut self.needs_other_rack, true)
    }

    /// Returns the nodes to which this node keeps a connection, so that a fence waits for none.
    pub(super) fn list_node_ids(&self) -> impl Iterator<Item = NodeId> {
        let candidates = self.candidates.iter().filter(|candidate| self.needs_other_rack || !candidate.is_remote);
        candidates.map(|candidate| candidate.node_id)
    }

    /// Returns the holder in this node's rack for an epoch that starts now.
    pub fn get_chosen_holder(&self) -> Option<ProcessId> {
        self.chosen_holder
    }

    /// Returns the holders in the other rack for an epoch that starts now, the preferred one first.
    pub fn get_remote_holders(&self) -> &[ProcessId] {
        &self.remote_holders
    }

    pub fn is_remote(&self, holder: ProcessId) -> bool {
        self.candidates.iter().any(|candidate| candidate.is_remote && candidate.node_id == holder.replica_id.node_id)
    }

    /// Iterates over the candidates of the other rack, whether or not they are connected.
    pub fn list_remote_node_ids(&self) -> impl Iterator<Item = NodeId> {
        let candidates = self.candidates.iter().filter(|candidate| candidate.is_remote && !candidate.is_retired);
        candidates.map(|candidate| candidate.node_id)
    }

    /// Returns false if the leaders must replace `holder`.
    pub fn is_usable(&self, holder: ProcessId) -> bool {
        self.candidates.iter().filter_map(|candidate| candidate.link).any(|link| link.process == holder)
    }

    /// Returns whether `holder` is connected and has space, even if it acknowledges late.
    pub fn is_serving(&self, holder: ProcessId) -> bool {
        self.candidates.iter().any(|candidate| candidate.serving_process == Some(holder))
    }

    /// Returns whether the leaders must move their tails away from `holder`, which still serves them.
    pub fn is_leaving(&self, holder: ProcessId) -> bool {
        self.candidates
            .iter()
            .filter_map(|candidate| candidate.link)
            .any(|link| link.is_leaving && link.process == holder)
    }

    /// Returns whether a candidate of this rack other than `holder` is connected, and accepts new tails.
    pub fn has_successor(&self, holder: ProcessId) -> bool {
        self.candidates
            .iter()
            .filter_map(|candidate| candidate.link.filter(|_| !candidate.is_remote))
            .any(|link| !link.is_leaving && link.process != holder)
    }

    /// Applies the state of the peers. Returns whether the choice or a connection has changed.
    ///
    /// No holder is chosen unless `is_witness_available`, because a pair can leave a plain solo epoch by itself.
    pub(super) fn update_choice(
        &mut self,
        now: MonotonicTime,
        (peers, slowness): (&PeerTable, &SlownessMonitor),
        (durable_sequence, flush_duration): (WriteSequence, Duration),
        is_witness_available: bool,
        witness_round_trip: Duration,
        config: &ShardConfig,
    ) -> bool {
        if now >= self.last_timeout_at + STABLE_DURATION {
            self.timeout_count = 0;
        }
        let timeout = ACKNOWLEDGEMENT_TIMEOUT.with_failure_count(self.timeout_count.saturating_add(1)).get_delay()
            + witness_round_trip * ROUND_TRIPS_PER_TIMEOUT
            + flush_duration * FLUSHES_PER_TIMEOUT;
        let mut remote_holders = SmallVec::<[ProcessId; 3]>::new();
        for candidate in self.candidates.iter_mut().filter(|candidate| self.needs_other_rack || !candidate.is_remote) {
            let previous_process = candidate.serving_process;
            let link = candidate.find_link(now, peers, durable_sequence, timeout);
            self.has_changed |= mem::replace(&mut candidate.link, link) != link;
            self.has_changed |= candidate.serving_process != previous_process;
            candidate.is_slow = slowness.is_peer_slow(candidate.node_id);
            // Credits wait while a remote node is excluded, so only a failure on its current connection counts.
            if link.is_some_and(|link| candidate.last_link_id.replace(link.link_id) != Some(link.link_id))
                && candidate.is_remote
            {
                candidate.excluded_until = candidate.excluded_until.min(now);
            }
            // An overdue ping can be the start of a rack cut, in which a second fence would prolong the failover.
            let is_answering = || !peers.is_ping_overdue(now, config, candidate.node_id);
            let process = candidate.find_eligible_process(now).filter(|_| candidate.is_remote && is_witness_available);
            remote_holders.extend(process.filter(|_| is_answering()));
        }
        remote_holders.sort_by_key(|holder| slowness.is_peer_slow(holder.replica_id.node_id));
        self.has_changed |= mem::replace(&mut self.remote_holders, remote_holders) != self.remote_holders;
        let holder = self.find_eligible_holder(now).filter(|_| is_witness_available);
        self.has_changed |= mem::replace(&mut self.chosen_holder, holder) != holder;
        mem::take(&mut self.has_changed)
    }

    /// Makes [`Self::poll_recovered_holder`] report when `holder` is no longer suspected.
    pub(super) fn watch_node(&mut self, holder: ReplicaId) {
        self.watched_holders.insert(holder);
    }

    pub(super) fn poll_recovered_holder(&mut self, peers: &PeerTable) -> Option<ReplicaId> {
        self.watched_holders.extract_if(.., |holder| !peers.is_suspected(*holder)).next()
    }

    /// Records that `node_id` was sent the entries of `key` up to `last_index`, which this node writes by `sequence`.
    pub(super) fn record_append(
        &mut self,
        node_id: NodeId,
        key: TailKey,
        last_index: LogIndex,
        sequence: WriteSequence,
    ) {
        if let Some(Candidate { link: Some(link), timed_append, .. }) = self.find_candidate(node_id) {
            timed_append.get_or_insert(TimedAppend {
                link_id: link.link_id,
                key,
                last_index,
                sequence,
                deadline: None,
            });
        }
    }

    pub(super) fn record_reply(&mut self, node_id: NodeId, group_id: GroupId, reply: &TailReply) {
        let Some(candidate) = self.find_candidate(node_id) else { return };
        candidate.timed_append.take_if(|append| {
            let is_earlier = match &reply.body {
                TailReplyBody::Acknowledge(body) => body.durable_index < append.last_index && !body.is_delayed,
                body => matches!(body, TailReplyBody::CloseRequested | TailReplyBody::DeletionQuery { .. }),
            };
            append.key == TailKey { group_id, tail_id: reply.tail_id } && !is_earlier
        });
    }

    /// Excludes the node of `holder` from the choice for a while, because a leader replaces it.
    pub(super) fn record_failure(&mut self, now: MonotonicTime, holder: ProcessId) {
        let node_id = holder.replica_id.node_id;
        let Some(candidate) = self.find_candidate(node_id).filter(|candidate| now >= candidate.excluded_until) else {
            return;
        };
        if candidate.is_remote && candidate.link.is_some_and(|link| link.process != holder) {
            return;
        }
        if now >= candidate.excluded_until + STABLE_DURATION {
            candidate.backoff.record_success();
        }
        candidate.backoff.record_failure();
        let is_slow =
            candidate.timed_append.as_ref().and_then(|append| append.deadline).is_some_and(|deadline| now >= deadline);
        let max_delay = if candidate.is_remote && is_slow { MAX_SLOW_REMOTE_EXCLUSION } else { Duration::MAX };
        let delay = candidate.backoff.get_delay().min(max_delay);
        candidate.excluded_until = now + delay;
        tracing::warn!(holder = node_id.0, ?delay, "replacing the holder of the tails, and excluding it for the delay");
        if is_slow {
            (self.timeout_count, self.last_timeout_at) = (self.timeout_count.saturating_add(1), now);
        }
        self.remote_holders.retain(|holder| holder.replica_id.node_id != node_id);
        self.chosen_holder = self.chosen_holder.and(self.find_eligible_holder(now));
    }

    fn find_eligible_holder(&self, now: MonotonicTime) -> Option<ProcessId> {
        let candidates = self.candidates.iter().filter(|candidate| !candidate.is_remote);
        let eligible =
            candidates.filter_map(|candidate| Some((candidate.is_slow, candidate.find_eligible_process(now)?)));
        eligible.min_by_key(|(is_slow, _)| *is_slow).map(|(_, process)| process)
    }

    fn find_candidate(&mut self, node_id: NodeId) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.node_id == node_id)
    }
}
