//! The stored and sent form of the consensus values, which format versions 1 and 2 share.
//!
//! The encoding is postcard, so the order of the fields and variants below, and of those in `identifiers.rs`, is the
//! format. It is frozen, and `tests/format.rs` holds its golden bytes. A later version can add a variant at the end of
//! an enum. A new field is `#[serde(skip)]` here, and needs a definition of its own for the version that stores it.

use std::fmt;

use bytes::Bytes;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::*;

twinlog_core::implement_serde!(
    Entry => EntryV1,
    EntryPayload => EntryPayloadV1,
    LogPosition => LogPositionV1,
    EpochRun => EpochRunV1,
    LogSummary => LogSummaryV1,
    Message => MessageV1,
    MessageBody => MessageBodyV1,
    Append => AppendV1,
    Acknowledgement => AcknowledgementV1,
    SynchronizeReply => SynchronizeReplyV1,
    VoteDecision => VoteDecisionV1,
    HardState => HardStateV1,
    Ballot => BallotV1,
    Verification => VerificationV1,
    StopReason => StopReasonV1,

    RegisterRank => RegisterRankV1,
    Vote => VoteV1,

);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Entry")]
struct EntryV1 {
    index: LogIndex,
    epoch: Epoch,
    payload: EntryPayload,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "EntryPayload")]
enum EntryPayloadV1 {
    Command(Bytes),
    EpochStart(Box<EpochStart>),
}

#[derive(Serialize, Deserialize)]
struct EpochStartV1 {
    pair: Pair,
    kind: EpochKind,
    generation: Generation,
    store_id: StoreId,
    two_copy_index: LogIndex,
}

/// The first two variants have the bytes of the `bool` that format versions 1 to 3 store.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum EpochKind {
    Paired,
    Solo,
    Move,
    // From format version 5.
    SoloAfterTail,
    Tail { holder: ReplicaId },
    // From format version 7.
    Bypass { holder: ReplicaId, peer: ReplicaId },
}

impl Serialize for EpochStart {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { pair, is_solo, is_move, tail, generation, store_id, two_copy_index } = *self;
        let kind = match tail {
            TailBinding::Holder(holder) => EpochKind::Tail { holder },
            TailBinding::Bypass { holder, peer } => EpochKind::Bypass { holder, peer },
            TailBinding::Inherited => EpochKind::SoloAfterTail,
            TailBinding::Unbound if is_move => EpochKind::Move,
            TailBinding::Unbound if is_solo => EpochKind::Solo,
            TailBinding::Unbound => EpochKind::Paired,
        };
        EpochStartV1 { pair, kind, generation, store_id, two_copy_index }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for EpochStart {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EpochStartV1 { pair, kind, generation, store_id, two_copy_index } =
            EpochStartV1::deserialize(deserializer)?;
        let (is_solo, is_move) = (kind != EpochKind::Paired, kind == EpochKind::Move);
        let tail = match kind {
            EpochKind::Tail { holder } => TailBinding::Holder(holder),
            EpochKind::Bypass { holder, peer } => TailBinding::Bypass { holder, peer },
            EpochKind::SoloAfterTail => TailBinding::Inherited,
            EpochKind::Paired | EpochKind::Solo | EpochKind::Move => TailBinding::Unbound,
        };
        Ok(Self { pair, is_solo, is_move, tail, generation, store_id, two_copy_index })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LogPosition")]
struct LogPositionV1 {
    epoch: Epoch,
    index: LogIndex,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "EpochRun")]
struct EpochRunV1 {
    first_index: LogIndex,
    epoch: Epoch,
    start: EpochStart,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LogSummary")]
struct LogSummaryV1 {
    compacted_index: LogIndex,
    last_index: LogIndex,
    runs: Vec<EpochRun>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Message")]
struct MessageV1 {
    generation: Generation,
    term: Term,
    body: MessageBody,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "MessageBody")]
enum MessageBodyV1 {
    Append(Append),
    Acknowledge(Acknowledgement),
    Synchronize { session: u64 },
    SynchronizeReply(Box<SynchronizeReply>),
    VerificationTarget { nonce: u64, position: LogPosition },
    Verified,
    NotLeading,
    Unavailable,
    PreVote { last_position: LogPosition },
    PreVoteReply { decision: VoteDecision },
    RequestVote { last_position: LogPosition },
    VoteReply { candidate_boot_id: BootId, decision: VoteDecision },
    HandOverLeadership,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Append")]
struct AppendV1 {
    previous: LogPosition,
    commit_index: LogIndex,
    read_round: u64,
    #[serde(deserialize_with = "deserialize_entries")]
    entries: Entries,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Acknowledgement")]
struct AcknowledgementV1 {
    durable_index: LogIndex,
    read_round: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "SynchronizeReply")]
struct SynchronizeReplyV1 {
    session: u64,
    commit_position: LogPosition,
    uncommitted_run_ends: Vec<LogPosition>,
    verification_nonce: Option<u64>,
    new_store_id: Option<StoreId>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VoteDecision")]
enum VoteDecisionV1 {
    Granted,
    Leading,
    Contested,
    Unable,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "HardState")]
struct HardStateV1 {
    generation: Generation,
    term: Term,
    ballot: Ballot,
    verification: Verification,
    initial_pair: Option<Pair>,
    newest_register: Option<(StoreId, RegisterRank)>,
    stop_reason: Option<StopReason>,
    #[serde(skip)]
    peer_loss: Option<(Epoch, LogIndex)>,
    #[serde(skip)]
    resigned_at: Option<LogPosition>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Ballot")]
enum BallotV1 {
    Unused,
    Cast(Vote),
    Withheld,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Verification")]
enum VerificationV1 {
    Verified,
    Unverified,
    RolledBack,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "StopReason")]
enum StopReasonV1 {
    Retired,
    Superseded { generation: Generation },
    CommittedEntryConflict { index: LogIndex },
}

#[derive(Serialize, Deserialize)]
struct RegisterV1 {
    store_id: StoreId,
    generation: Generation,
    term: Term,
    voted_for: Option<Vote>,
    last_epoch: Epoch,
    replication_set: ReplicationSetV1,
}

impl Serialize for Register {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { store_id, generation, term, voted_for, last_epoch, replication_set, holder } = *self;
        let replication_set = match (replication_set, holder) {
            (ReplicationSet::Both(pair), _) => ReplicationSetV1::Both(pair),
            (ReplicationSet::Alone(survivor), None) => ReplicationSetV1::Alone(survivor),
            (ReplicationSet::Alone(survivor), Some(holder)) => ReplicationSetV1::AloneWithHolder { survivor, holder },
        };
        RegisterV1 { store_id, generation, term, voted_for, last_epoch, replication_set }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Register {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let RegisterV1 { store_id, generation, term, voted_for, last_epoch, replication_set } =
            RegisterV1::deserialize(deserializer)?;
        let (replication_set, holder) = match replication_set {
            ReplicationSetV1::Both(pair) => (ReplicationSet::Both(pair), None),
            ReplicationSetV1::Alone(survivor) => (ReplicationSet::Alone(survivor), None),
            ReplicationSetV1::AloneWithHolder { survivor, holder } => (ReplicationSet::Alone(survivor), Some(holder)),
        };
        Ok(Self { store_id, generation, term, voted_for, last_epoch, replication_set, holder })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RegisterRank")]
struct RegisterRankV1 {
    generation: Generation,
    term: Term,
    last_epoch: Epoch,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Vote")]
struct VoteV1 {
    replica_id: ReplicaId,
    boot_id: BootId,
}

#[derive(Serialize, Deserialize)]
enum ReplicationSetV1 {
    Both(Pair),
    Alone(ReplicaId),
    // From format version 5.
    AloneWithHolder { survivor: ReplicaId, holder: ReplicaId },
}

/// Decodes entries one by one. The `Deserialize` of `SmallVec` would reserve memory for the announced length.
pub(crate) fn deserialize_entries<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Entries, D::Error> {
    struct EntriesVisitor;

    impl<'de> Visitor<'de> for EntriesVisitor {
        type Value = Entries;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a sequence of log entries")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Entries, A::Error> {
            let mut entries = Entries::new();
            while let Some(entry) = sequence.next_element()? {
                entries.push(entry);
            }
            Ok(entries)
        }
    }

    deserializer.deserialize_seq(EntriesVisitor)
}
