//! What a leader does while its own disk or its peer's is full.
//!
//! A full node has not failed: it still votes, and receives trims. So a group stays paired until an append needs space.
//!
//! | Full | An append |
//! |---|---|
//! | The follower | fences it, and commits on one copy. |
//! | The leader | is retried on the follower, to which the leadership moves. |
//! | Both | is refused. |

use twinlog_consensus::{CommitMode, GroupState, MonotonicTime, NodeId, ReplicaId};
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::Cursor;

use crate::context::ShardContext;
use crate::group::Group;
use crate::policy::leadership::LeaderChoice;
use crate::policy::timeouts::get_witness_timeout;

/// When a leader fences a peer whose disk is full.
#[derive(Default)]
pub(crate) struct FullPeerFence {
    /// Set from an append until the next reconciliation.
    is_requested: bool,
    /// The time of the loop iteration that has made the last request.
    request_time: Option<MonotonicTime>,
    /// A fence that has not succeeded by then is given up, so that reads and trims continue without the witness.
    deadline: MonotonicTime,
    /// Until then, appends are refused instead of starting another fence.
    retry_at: MonotonicTime,
    /// Until then, a full leader that has refused an append also hands over to a peer that is leaving the group.
    handover_deadline: MonotonicTime,
}

impl FullPeerFence {
    pub fn take_request(&mut self) -> bool {
        std::mem::take(&mut self.is_requested)
    }

    /// Returns whether the leader has recently rejected an append that its peer could commit alone.
    pub fn has_rejected_append(&self, now: MonotonicTime) -> bool {
        now < self.handover_deadline
    }

    pub fn record_start(&mut self, context: &ShardContext) {
        let round_trip = context.witness.get_registers().get_round_trip();
        self.deadline = context.now.monotonic + get_witness_timeout(context.config.link_timeout, round_trip);
    }
}

/// What the disks and the memory allow for one append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Capacity {
    Available,
    /// The append commits on one copy, after a fence.
    NeedsFence,
    LeaderDiskFull {
        /// The append could commit on the peer alone.
        accepts_single_copy: bool,
        /// The leadership moves to the peer, where a retry can succeed.
        has_successor: bool,
    },
    PeerDiskFull {
        node_id: NodeId,
        /// Why the leader does not fence it.
        obstacle: &'static str,
    },
    MemoryFull,
}

impl Group {
    /// Returns what the disks and the memory allow for an append with `min_copies`.
    pub fn get_capacity(&self, context: &ShardContext, min_copies: u32) -> Capacity {
        let (now, pressure) = (context.now.monotonic, context.storage.get_pressure());
        let accepts_single_copy = min_copies < 2;
        if pressure.is_disk_full {
            let expects_append = accepts_single_copy || self.full_peer_fence.has_rejected_append(now);
            let has_successor = self.has_successor_with_space(context, expects_append);
            return Capacity::LeaderDiskFull { accepts_single_copy, has_successor };
        }
        if pressure.is_memory_full {
            return Capacity::MemoryFull;
        }
        if !context.peers.has_full_disk() {
            return Capacity::Available;
        }
        match self.get_paired_peer().filter(|peer| context.peers.is_disk_full(*peer)).map(|peer| peer.node_id) {
            None => Capacity::Available,
            Some(node_id) if !accepts_single_copy => Capacity::PeerDiskFull { node_id, obstacle: "min_copies is 2" },
            Some(node_id) if now < self.full_peer_fence.retry_at => {
                Capacity::PeerDiskFull { node_id, obstacle: "the witness has not answered a fence" }
            }
            Some(_) => Capacity::NeedsFence,
        }
    }

    /// Requests the fence or the handover that `capacity` calls for, and returns the error of a rejection.
    pub fn request_capacity(&mut self, context: &mut ShardContext, capacity: Capacity) -> Result<(), api::Error> {
        let node_id = context.get_node_id();
        if let Capacity::LeaderDiskFull { accepts_single_copy: true, .. } = capacity {
            self.full_peer_fence.handover_deadline = context.now.monotonic + context.config.campaign_timeout;
        }
        let (code, message) = match capacity {
            Capacity::Available => return Ok(()),
            Capacity::NeedsFence => {
                self.full_peer_fence.is_requested = true;
                // A due hold or a delivery asks again in each pass, so a fence that cannot start would repeat the pass without end.
                if self.full_peer_fence.request_time.replace(context.now.monotonic) == Some(context.now.monotonic) {
                    self.request_reconcile_at_tick(context);
                } else {
                    self.request_reconcile(context);
                }
                return Ok(());
            }
            Capacity::LeaderDiskFull { has_successor: true, .. } => (
                ErrorCode::Unavailable,
                format!("the disk of node {node_id} is full, so it hands over group {}", self.id),
            ),
            Capacity::LeaderDiskFull { .. } => {
                let mut message = format!("node {node_id} has less free disk space than min_free_disk_mb");
                if context.storage.has_quarantined_replicas() || context.storage.has_orphaned_files() {
                    message +=
                        ", and archived replicas or orphaned files that no trim frees; see `twinlog cluster status`";
                }
                (ErrorCode::DiskFull, message)
            }
            Capacity::PeerDiskFull { node_id, obstacle } => (
                ErrorCode::DiskFull,
                format!("node {node_id} has less free disk space than min_free_disk_mb, and {obstacle}"),
            ),
            Capacity::MemoryFull => {
                context.counters.overloaded_calls += 1;
                (
                    ErrorCode::Overloaded,
                    format!("node {node_id} receives records faster than it commits them and writes segments"),
                )
            }
        };
        let hint = self.describe_holding_cursor(context).filter(|_| code == ErrorCode::DiskFull);
        Err(api::Error::not_applied(code, message + &hint.unwrap_or_default()))
    }

    /// Returns the end of the message of a full disk, if a holding cursor keeps records of the group.
    fn describe_holding_cursor(&self, context: &ShardContext) -> Option<String> {
        let state = context.get_log(self.id).get_state();
        let (name, offset) = state.get_cursors().find_lowest_holding_cursor()?;
        let record_count = state.get_next_offset().checked_sub(offset).filter(|count| *count > 0)?;
        Some(format!(
            "; no trim passes the holding cursor {name}, which keeps {record_count} records of group {}: {}",
            self.id,
            Cursor::describe_release(name)
        ))
    }

    fn get_paired_peer(&self) -> Option<ReplicaId> {
        self.replica.get_peer().filter(|_| self.replica.get_commit_mode() == Some(CommitMode::Paired))
    }

    fn has_successor_with_space(&self, context: &ShardContext, expects_append: bool) -> bool {
        let Some((peer, placement)) = self.get_paired_peer().zip(context.get_placement(self.id)) else { return false };
        // A handover starts only once the register names both replicas.
        let can_start_handover = self.replica.get_status().group_state == GroupState::Paired
            || context.witness.get_registers().is_store_answering(context.now.monotonic, context.config.link_timeout);
        can_start_handover
            && !context.peers.is_disk_full(peer)
            && matches!(self.choose_leader(context, placement, peer, expects_append),
                LeaderChoice::Peer(reason) if self.can_peer_take_over(context, placement, peer, reason))
    }

    /// Returns whether pairing with a follower whose disk is full would last, because no append would fence it again.
    pub fn may_pair_with_full_follower(&self, context: &ShardContext) -> bool {
        let is_fencing = self.replica.get_commit_mode() == Some(CommitMode::Fencing);
        context.storage.get_pressure().is_disk_full
            || (is_fencing && context.now.monotonic >= self.full_peer_fence.deadline)
    }

    /// Records that the leader is about to pair with a full follower. If that gives up a fence, the next one waits.
    pub fn record_pairing_with_full_follower(&mut self, context: &ShardContext) {
        if !context.storage.get_pressure().is_disk_full {
            self.full_peer_fence.retry_at = context.now.monotonic + context.config.leader_return_delay;
        }
    }
}
