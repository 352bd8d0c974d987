//! The state of one replica, and its constructors and accessors.
#![allow(unused_variables, dead_code)]

use bytes::Bytes;

use crate::*;

/// The identity of a replica's process and of the store that it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaConfig {
    pub process_id: ProcessId,
    /// The store identity in the node's durable copy of the cluster metadata.
    pub store_id: StoreId,
}

/// What storage recovered for one replica. All of it must be durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveredState {
    pub hard_state: HardState,
    pub log: LogSummary,
    /// Any index that is known to be committed, such as the applied index.
    pub commit_index: LogIndex,
    /// `Verified` if the restart marker matched the disk. `Old` if the marker was ahead of the disk, the operator
    /// said so, or entries were lost to corruption. Otherwise `Unverified`.
    pub disk_verification: Verification,
}

/// The failure detector's opinion of the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PeerHealth {
    Healthy,
    /// Silent, disconnected, not flushing, running on another storage ID, or without a replica of the group.
    Failed,
}

/// One replica of one group.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {}

impl Replica {
    /// Creates a member of a new group, whose register is [`Register::new_initial`]. Outputs its first hard state.
    pub fn new_member(context: &mut Context, config: ReplicaConfig, pair: Pair) -> Self {
        todo!()
    }

    /// Creates an empty replica of an existing group, on a `Synchronize` message of `generation` (pass that message
    /// to it next). `nonce` must be random. Outputs its first hard state. It is old until a leader verifies it, so
    /// this is safe also if the log or the current pair already names its replica ID.
    pub fn new_learner(context: &mut Context, config: ReplicaConfig, generation: Generation, nonce: u64) -> Self {
        todo!()
    }

    /// Restores a replica after a process start (R10).
    pub fn recover(context: &mut Context, config: ReplicaConfig, state: RecoveredState) -> Self {
        todo!()
    }

    /// Handles a message. `sender` is the process at the other end of the link.
    pub fn handle_message(&mut self, context: &mut Context, sender: ProcessId, message: Message) {
        todo!()
    }

    /// Reports that every write up to and including `write_id` is durable, and covered by the restart marker.
    pub fn handle_writes_durable(&mut self, context: &mut Context, write_id: WriteId) {
        todo!()
    }

    /// Handles the reply to an [`Output::CallRegister`].
    pub fn handle_register_reply(&mut self, context: &mut Context, tag: RegisterCallTag, reply: RegisterReply) {
        todo!()
    }

    /// Acts on the deadline if it has passed.
    pub fn handle_deadline(&mut self, context: &mut Context) {
        todo!()
    }

    /// Reports a new link to `remote`, or that `remote` is healthy again after a failure. Earlier messages may be
    /// lost, so the replica resynchronizes. It also ends the effect of [`PeerHealth::Failed`] on a campaign.
    /// Call it for the node of the peer, of the learner and of the leader. Any other node is ignored.
    pub fn handle_link_established(&mut self, context: &mut Context, remote: ReplicaId) {
        todo!()
    }

    /// Reports that the link to `node_id` is down. A leader stops sending to it. Starts no fence and no election.
    pub fn handle_link_lost(&mut self, context: &mut Context, node_id: NodeId) {
        todo!()
    }

    /// Tries to become leader, with retries, until some replica leads (R5, R6). Idempotent, and ignored by a leader
    /// and by a replica that must not campaign, so call it whenever `get_leader` is `None` or the leader has failed.
    ///
    /// With `Healthy` the witness is used only if the peer does not grant its vote. With `Failed` it is used at once,
    /// and messages from the current leader do not end the campaign. A replica that the witness elects fences its
    /// peer by itself. One that the register rules out makes no further call.
    pub fn campaign(&mut self, context: &mut Context, peer_health: PeerHealth) {
        todo!()
    }

    /// Makes a leader start a solo subterm and fence its peer (R3). Idempotent, and ignored by other roles. Call it
    /// when the peer has failed, and when the peer of a paired subterm turns out not to be nearly caught up (R1).
    pub fn fence_peer(&mut self, context: &mut Context) {
        todo!()
    }

    /// Starts a paired subterm with `follower`, which the caller has found nearly caught up. Idempotent.
    ///
    /// For the peer this is R7. It works in `Fencing` mode too, and cancels a move. For the learner this is R11: in
    /// `Solo` mode the learner replaces the peer at once. In `Paired` mode the leader goes through `Moving`, and
    /// returns to its old peer if the witness fails. In `Fencing` mode it is refused.
    pub fn pair_with(&mut self, context: &mut Context, follower: ReplicaId) -> Result<(), RequestError> {
        todo!()
    }

    /// Sets or removes the leader's one learner (R11). Idempotent. The setting ends with the leadership.
    pub fn set_learner(&mut self, context: &mut Context, learner: Option<ReplicaId>) -> Result<(), RequestError> {
        todo!()
    }

    /// Appends a command to a leader's log in any commit mode, and returns its index. Sends nothing.
    pub fn append_command(&mut self, context: &mut Context, command: Bytes) -> Result<LogIndex, RequestError> {
        todo!()
    }

    /// Returns the progress of the peer or the learner, or `None` unless this replica leads and has synchronized
    /// with `follower` on the current link. Poll it after any call on a leader.
    pub fn get_follower_progress(&self, follower: ReplicaId) -> Option<FollowerProgress> {
        todo!()
    }

    /// Builds the next `Append` for `follower`, which the caller must send. `entries` start at `next_index` and end
    /// at or before `sendable_index`. They may be empty, to carry only the commit index and the read round.
    pub fn build_append(&mut self, follower: ReplicaId, entries: Entries) -> Result<Message, RequestError> {
        todo!()
    }

    /// Registers a read that has just arrived (R8). Check the ticket at once and after each
    /// [`Output::ReadsConfirmed`]. All reads before the next `build_append` share one round.
    pub fn start_read(&mut self) -> Result<ReadTicket, RequestError> {
        todo!()
    }

    /// Returns whether the read of `ticket` may be served.
    pub fn get_read_status(&self, ticket: ReadTicket) -> ReadStatus {
        todo!()
    }

    /// Decides on a staged snapshot of committed entries from `sender` (R14). On `true` the replica has output
    /// [`DiskWrite::InstallSnapshot`], and its commit index is the snapshot's last index. On `false` discard the
    /// snapshot. In both cases the leader then resynchronizes with this replica.
    pub fn offer_snapshot(&mut self, context: &mut Context, sender: ReplicaId, snapshot: LogSummary) -> bool {
        todo!()
    }

    /// Reports that storage no longer holds the committed entries up to and including `compacted_index`.
    pub fn compact_log(&mut self, compacted_index: LogIndex) {
        todo!()
    }

    /// Hands leadership to the peer once it holds the whole log (R15). Needs [`GroupState::Paired`].
    /// `append_command` is refused until the replica steps down, fences, or the transfer is cancelled.
    pub fn transfer_leadership(&mut self, context: &mut Context) -> Result<(), RequestError> {
        todo!()
    }

    /// Accepts commands again after a transfer that took too long.
    pub fn cancel_leadership_transfer(&mut self, context: &mut Context) {
        todo!()
    }

    /// Stops the replica for good (R12). Acknowledge to the operator once `has_pending_writes` is false.
    pub fn retire(&mut self, context: &mut Context) {
        todo!()
    }

    /// Makes this replica the only member of a new generation, at least `minimum_generation` (R12). Every other
    /// replica of the group must be retired or stopped for good. The replica writes or creates the register by
    /// itself, and then leads. It has succeeded when the status shows that generation, and is then a no-op.
    pub fn force_recovery(
        &mut self,
        context: &mut Context,
        minimum_generation: Generation,
    ) -> Result<(), RequestError> {
        todo!()
    }

    /// Switches to the store identity of new, durable cluster metadata (R13). Once both replicas have switched and
    /// committed a fresh paired subterm, the leader creates the register by itself and the group reports `Paired`.
    pub fn set_store_id(&mut self, context: &mut Context, store_id: StoreId) {
        todo!()
    }

    /// Returns the slowly changing state.
    pub fn get_status(&self) -> Status {
        todo!()
    }
    /// Returns whether the replica leads its term.
    pub fn is_leader(&self) -> bool {
        todo!()
    }
    /// Returns the leader of the current term, unless it is unknown, has stopped leading or is taken for failed.
    pub fn get_leader(&self) -> Option<ReplicaId> {
        todo!()
    }
    /// Returns the other member of the last pair in the log, if that pair names this replica.
    pub fn get_peer(&self) -> Option<ReplicaId> {
        todo!()
    }
    /// Returns a leader's learner.
    pub fn get_learner(&self) -> Option<ReplicaId> {
        todo!()
    }
    /// Returns how a leader commits.
    pub fn get_commit_mode(&self) -> Option<CommitMode> {
        todo!()
    }
    /// Returns the replica's generation.
    pub fn get_generation(&self) -> Generation {
        todo!()
    }
    /// Returns the current term, with the subterm of the last entry if that entry is of this term.
    pub fn get_epoch(&self) -> Epoch {
        todo!()
    }
    /// Returns the summary of the log, including entries that are not durable yet.
    pub fn get_log(&self) -> &LogSummary {
        todo!()
    }
    /// Returns the highest index that is known to be committed and is durable locally.
    pub fn get_commit_index(&self) -> LogIndex {
        todo!()
    }
    /// Returns the index up to which committed entries are known to be durable on both replicas.
    /// It decreases when the peer turns out to have lost entries.
    pub fn get_two_copy_index(&self) -> LogIndex {
        todo!()
    }
    /// Returns whether some write has not been reported durable.
    pub fn has_pending_writes(&self) -> bool {
        todo!()
    }
    /// Checks the invariants of the replica's state, and returns the first that is broken.
    pub fn validate(&self) -> Result<(), &'static str> {
        todo!()
    }
}
