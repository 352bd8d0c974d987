//! Golden bytes of the consensus values that nodes store and send. Release 0.1.0 wrote `golden/version-1.txt`.

use std::fmt::Debug;

use serde::{Serialize, de::DeserializeOwned};
use twinlog_consensus::*;

const EPOCH: Epoch = Epoch { term: Term(3), subterm: Subterm(4) };
const POSITION: LogPosition = LogPosition { epoch: EPOCH, index: LogIndex(500) };
const FIRST_REPLICA: ReplicaId = ReplicaId { node_id: NodeId(6), storage_id: StorageId(7 << 56) };
const SECOND_REPLICA: ReplicaId = ReplicaId { node_id: NodeId(8), storage_id: StorageId(9) };
const VOTE: Vote = Vote { replica_id: FIRST_REPLICA, boot_id: BootId(10) };

/// Checks that `value` and the golden bytes with `name` convert to each other.
fn assert_golden_bytes<T: Serialize + DeserializeOwned + PartialEq + Debug>(name: &str, value: T) {
    let mut lines = include_str!("golden/version-1.txt").lines();
    let expected = lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).expect(name);
    assert_eq!(hex::encode(postcard::to_stdvec(&value).unwrap()), expected, "{name}");
    assert_eq!(postcard::from_bytes::<T>(&hex::decode(expected).unwrap()).unwrap(), value, "{name}");
}

fn create_entries() -> [Entry; 2] {
    let start = EpochStart {
        pair: Pair::new(FIRST_REPLICA, SECOND_REPLICA),
        is_solo: true,
        is_move: false,
        tail: TailBinding::Unbound,
        generation: Generation(11),
        store_id: StoreId(12),
        two_copy_index: LogIndex(13),
    };
    [
        Entry { index: LogIndex(1), epoch: EPOCH, payload: EntryPayload::EpochStart(Box::new(start)) },
        Entry { index: LogIndex(2), epoch: EPOCH, payload: EntryPayload::Command("command".into()) },
    ]
}

#[test]
fn messages_have_the_bytes_of_release_0_1_0() {
    let entries = create_entries().into_iter().collect();
    let append = Append { previous: POSITION, commit_index: LogIndex(14), read_round: 15, entries };
    let reply = SynchronizeReply {
        session: 16,
        commit_position: POSITION,
        uncommitted_run_ends: vec![LogPosition::default(), POSITION],
        verification_nonce: Some(17),
        new_store_id: Some(StoreId(18)),
    };
    let acknowledgement = Acknowledgement { durable_index: LogIndex(19), read_round: 20 };
    let bodies = [
        ("append", MessageBody::Append(append)),
        ("acknowledge", MessageBody::Acknowledge(acknowledgement)),
        ("synchronize", MessageBody::Synchronize { session: 21 }),
        ("synchronize_reply", MessageBody::SynchronizeReply(Box::new(reply))),
        ("verification_target", MessageBody::VerificationTarget { nonce: 22, position: POSITION }),
        ("verified", MessageBody::Verified),
        ("not_leading", MessageBody::NotLeading),
        ("unavailable", MessageBody::Unavailable),
        ("pre_vote", MessageBody::PreVote { last_position: POSITION }),
        ("pre_vote_reply", MessageBody::PreVoteReply { decision: VoteDecision::Contested }),
        ("request_vote", MessageBody::RequestVote { last_position: POSITION }),
        ("vote_reply", MessageBody::VoteReply { candidate_boot_id: BootId(23), decision: VoteDecision::Granted }),
        ("transfer_leadership", MessageBody::HandOverLeadership),
    ];
    for (name, body) in bodies {
        assert_golden_bytes(name, Message { generation: Generation(1), term: Term(2), body });
    }
    let decisions = [VoteDecision::Granted, VoteDecision::Leading, VoteDecision::Contested, VoteDecision::Unable];
    assert_golden_bytes("vote_decisions", decisions);
}

#[test]
fn hard_state_has_the_bytes_of_release_0_1_0() {
    let rank = RegisterRank { generation: Generation(24), term: Term(25), last_epoch: EPOCH };
    let hard_state = HardState {
        generation: Generation(26),
        term: Term(27),
        ballot: Ballot::Cast(VOTE),
        verification: Verification::RolledBack,
        newest_register: Some((StoreId(28), rank)),
        stop_reason: Some(StopReason::Superseded { generation: Generation(29) }),
        ..HardState::new_member(Pair::new(FIRST_REPLICA, SECOND_REPLICA))
    };
    assert_golden_bytes("hard_state", hard_state);
    assert_golden_bytes("ballots", [Ballot::Unused, Ballot::Withheld]);
    assert_golden_bytes("verifications", [Verification::Verified, Verification::Unverified]);
    let conflict = StopReason::CommittedEntryConflict { index: LogIndex(30) };
    assert_golden_bytes("stop_reasons", [StopReason::Retired, conflict]);
}

#[test]
fn register_has_the_bytes_of_release_0_1_0() {
    let initial = Register::new_initial(StoreId(31), Pair::new(FIRST_REPLICA, SECOND_REPLICA));
    let fenced = Register {
        generation: Generation(32),
        term: Term(33),
        voted_for: Some(VOTE),
        last_epoch: EPOCH,
        replication_set: ReplicationSet::Alone(SECOND_REPLICA),
        ..initial.clone()
    };
    assert_golden_bytes("initial_register", initial);
    assert_golden_bytes("fenced_register", fenced);
}

#[test]
fn log_summary_has_the_bytes_of_release_0_1_0() {
    let mut summary = LogSummary::default();
    for entry in create_entries() {
        summary.push(&entry).unwrap();
    }
    summary.compact(LogIndex(1));
    assert_golden_bytes("log_summary", summary);
}

#[test]
fn move_epoch_differs_from_a_solo_epoch_in_one_byte() {
    let [Entry { payload: EntryPayload::EpochStart(solo_start), .. }, _] = create_entries() else { unreachable!() };
    let move_start = EpochStart { is_move: true, ..*solo_start };
    let [solo_bytes, move_bytes] = [&*solo_start, &move_start].map(|start| postcard::to_stdvec(start).unwrap());
    let differences: Vec<_> = solo_bytes.iter().zip(&move_bytes).filter(|(solo, moved)| solo != moved).collect();
    assert_eq!((differences, solo_bytes.len()), (vec![(&1, &2)], move_bytes.len()));
    assert_eq!(postcard::from_bytes::<EpochStart>(&move_bytes).unwrap(), move_start);
}

#[test]
fn holder_adds_a_variant_and_its_replica_id_to_an_epoch_and_to_a_fence() {
    fn encode<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: &T) -> String {
        let bytes = postcard::to_stdvec(value).unwrap();
        assert_eq!(&postcard::from_bytes::<T>(&bytes).unwrap(), value);
        hex::encode(bytes)
    }
    let holder = ReplicaId { node_id: NodeId(0x21), storage_id: StorageId(0x22) };
    let [Entry { payload: EntryPayload::EpochStart(solo_start), .. }, _] = create_entries() else { unreachable!() };
    for (tail, expected_suffix) in [
        (TailBinding::Inherited, "0809030b0c0d"),
        (TailBinding::Holder(holder), "08090421220b0c0d"),
        (TailBinding::Bypass { holder, peer: SECOND_REPLICA }, "080905212208090b0c0d"),
    ] {
        assert!(encode(&EpochStart { tail, ..*solo_start }).ends_with(expected_suffix), "{tail:?}");
    }
    let fence = Register {
        replication_set: ReplicationSet::Alone(SECOND_REPLICA),
        holder: Some(holder),
        ..Register::new_initial(StoreId(31), Pair::new(FIRST_REPLICA, SECOND_REPLICA))
    };
    assert_eq!(encode(&fence), "1f01000000000208092122");
}
