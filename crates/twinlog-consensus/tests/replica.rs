//! What one replica does with time, with encoded messages and with input that no correct peer sends.
//! The races between replicas are in `twinlog-model`.

use std::time::Duration;

use bytes::Bytes;
use proptest::prelude::*;
use twinlog_consensus::*;

const ROUND_TRIP: Duration = Duration::from_millis(40);
const STORE_ID: StoreId = StoreId(7);
const LOCAL: ProcessId = create_process_id(0);
const REMOTE: ProcessId = create_process_id(1);

const fn create_process_id(node: u32) -> ProcessId {
    ProcessId { replica_id: ReplicaId { node_id: NodeId(node), storage_id: StorageId(1) }, boot_id: BootId(1) }
}

fn create_pair() -> Pair {
    Pair::new(LOCAL.replica_id, REMOTE.replica_id)
}

fn create_position(term: u64, index: u64) -> LogPosition {
    LogPosition { epoch: Epoch { term: Term(term), subterm: Subterm(0) }, index: LogIndex(index) }
}

/// Returns a log in which the entry at each index has the corresponding term.
fn create_entries(terms: &[u64]) -> Vec<Entry> {
    let start = EpochStart {
        pair: create_pair(),
        is_solo: false,
        is_move: false,
        tail: TailBinding::Unbound,
        generation: Generation(1),
        store_id: STORE_ID,
        two_copy_index: LogIndex(0),
    };
    let create_entry = |(offset, term): (usize, &u64)| {
        let LogPosition { epoch, index } = create_position(*term, offset as u64 + 1);
        let payload = if offset > 0 && terms[offset - 1] == *term {
            EntryPayload::Command(Bytes::from_static(b"debit"))
        } else {
            EntryPayload::EpochStart(Box::new(start.clone()))
        };
        Entry { index, epoch, payload }
    };
    terms.iter().enumerate().map(create_entry).collect()
}

fn create_log(terms: &[u64]) -> LogSummary {
    let mut log = LogSummary::default();
    create_entries(terms).iter().for_each(|entry| log.push(entry).unwrap());
    log
}

fn create_message(term: u64, body: MessageBody) -> Message {
    Message { generation: Generation(1), term: Term(term), body }
}

/// A replica whose writes are durable at once.
struct Driver {
    replica: Replica,
    now: MonotonicTime,
    witness_round_trip: Duration,
}

impl Driver {
    /// Returns a verified follower with a committed log of `terms`.
    fn recover(terms: &[u64]) -> Self {
        let log = create_log(terms);
        let term = log.get_last_position().epoch.term;
        let hard_state =
            HardState { term, verification: Verification::Verified, ..HardState::new_member(create_pair()) };
        let commit_index = log.get_last_index();
        let state = RecoveredState { hard_state, log, commit_index, disk_verification: Verification::Verified };
        let (now, config) = (MonotonicTime(0), ReplicaConfig { process_id: LOCAL, store_id: STORE_ID });
        let context =
            &mut Context { now, witness_round_trip: ROUND_TRIP, holder: None, random: 0, outputs: &mut Vec::new() };
        Self { replica: Replica::recover(context, config, state), now, witness_round_trip: ROUND_TRIP }
    }

    /// Returns the leader of term 2, with a log of terms 1, 1 and 2 and an unanswered `Synchronize`.
    fn elect() -> Self {
        let mut driver = Self::recover(&[1, 1]);
        driver.run(|replica, context| replica.campaign(context, PeerHealth::Healthy));
        driver.receive(create_message(1, MessageBody::PreVoteReply { decision: VoteDecision::Granted }));
        let reply = MessageBody::VoteReply { candidate_boot_id: LOCAL.boot_id, decision: VoteDecision::Granted };
        driver.receive(create_message(2, reply));
        assert!(driver.replica.is_leader());
        driver
    }

    fn run(&mut self, call: impl FnOnce(&mut Replica, &mut Context)) -> Vec<Output> {
        let mut outputs = Vec::new();
        // This jitter is half of the delay.
        let context = &mut Context {
            holder: None,
            now: self.now,
            witness_round_trip: self.witness_round_trip,
            random: 512,
            outputs: &mut outputs,
        };
        call(&mut self.replica, context);
        while self.replica.has_pending_writes() {
            self.replica.handle_writes_durable(context, WriteId(u64::MAX));
        }
        self.replica.validate().unwrap();
        outputs
    }

    fn receive(&mut self, message: Message) -> Vec<Output> {
        self.run(|replica, context| replica.handle_message(context, REMOTE, message))
    }

    fn answer_call(&mut self, outputs: &[Output], reply: RegisterReply) -> Vec<Output> {
        let tag = find_call_tag(outputs).unwrap();
        self.run(|replica, context| replica.handle_register_reply(context, tag, reply))
    }

    /// Checks that nothing happens before the deadline in `outputs`. Returns the delay, and the outputs at its end.
    fn wait_for_deadline(&mut self, outputs: &[Output]) -> (Duration, Vec<Output>) {
        assert_eq!(find_call_tag(outputs), None);
        let deadline = outputs.iter().find_map(|output| match output {
            Output::SetDeadline(deadline) => Some(*deadline),
            _ => None,
        });
        let (start_time, deadline) = (self.now, deadline.unwrap());
        self.now = MonotonicTime(deadline.0 - 1);
        assert_eq!(self.run(Replica::handle_deadline), []);
        self.now = deadline;
        (deadline.duration_since(start_time), self.run(Replica::handle_deadline))
    }

    fn get_stop_reason(&self) -> Option<StopReason> {
        match self.replica.get_status().blocked_reason {
            Some(BlockedReason::Stopped(reason)) => Some(reason),
            _ => None,
        }
    }
}

fn find_call_tag(outputs: &[Output]) -> Option<RegisterCallTag> {
    outputs.iter().find_map(|output| match output {
        Output::CallRegister { tag, .. } => Some(*tag),
        _ => None,
    })
}

fn create_value_reply(register: Register) -> RegisterReply {
    RegisterReply::Value(VersionedRegister { register, version: RegisterVersion(Bytes::new()) })
}

#[test]
fn forced_recovery_writes_the_register_only_within_its_timeout() {
    for (elapsed_s, is_write_expected) in [(30, true), (31, false)] {
        let mut driver = Driver::recover(&[1]);
        let outputs = driver.run(|replica, context| {
            replica.force_recovery(context, Generation(1), Generation(2), Duration::from_secs(30), &[]).unwrap()
        });
        driver.now = driver.now + Duration::from_secs(elapsed_s);
        let outputs = driver.answer_call(&outputs, create_value_reply(Register::new_initial(STORE_ID, create_pair())));
        let is_recovering = driver.replica.get_status().blocked_reason == Some(BlockedReason::RecoveryInProgress);
        assert_eq!((find_call_tag(&outputs).is_some(), is_recovering), (is_write_expected, is_write_expected));
    }
}

#[test]
fn leader_stops_for_a_later_recorded_generation_until_a_recovery_keeps_it() {
    let mut driver = Driver::recover(&[1]);
    let outputs = driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed));
    let outputs = driver.answer_call(&outputs, create_value_reply(Register::new_initial(STORE_ID, create_pair())));
    driver.answer_call(&outputs, RegisterReply::Written(RegisterVersion(Bytes::new())));
    assert!(driver.replica.is_leader());
    for (generation, expected_role) in [(1, Role::Leader), (2, Role::Stopped)] {
        driver.run(|replica, context| replica.check_recorded_generation(context, Generation(generation)));
        assert_eq!(driver.replica.get_status().role, expected_role);
    }
    driver.run(|replica, context| {
        replica.force_recovery(context, Generation(2), Generation(3), Duration::MAX, &[]).unwrap()
    });
    assert_eq!(driver.replica.get_status().blocked_reason, Some(BlockedReason::RecoveryInProgress));
    driver.run(|replica, context| replica.abandon_forced_recovery(context));
    assert_eq!(driver.replica.get_status().blocked_reason, Some(BlockedReason::Outdated { generation: Generation(2) }));
}

#[test]
fn retry_delay_doubles_up_to_its_limit() {
    let mut driver = Driver::recover(&[1]);
    let mut outputs = driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed));
    outputs = driver.answer_call(&outputs, RegisterReply::Unknown);
    assert!(find_call_tag(&outputs).is_some(), "the first failure is followed by a read at once");
    let mut delays = Vec::new();
    for _ in 0..8 {
        let reply_outputs = driver.answer_call(&outputs, RegisterReply::Unknown);
        let delay;
        (delay, outputs) = driver.wait_for_deadline(&reply_outputs);
        delays.push(delay.as_micros().div_ceil(1000));
    }
    assert_eq!(delays, [15, 30, 60, 120, 240, 480, 750, 750]);
}

#[test]
fn competitor_vote_delays_the_campaign_by_three_round_trips_and_jitter() {
    let mut driver = Driver::recover(&[1]);
    let outputs = driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed));
    let register =
        Register { term: Term(2), voted_for: Some(REMOTE.into()), ..Register::new_initial(STORE_ID, create_pair()) };
    let outputs = driver.answer_call(&outputs, create_value_reply(register));
    let (delay, outputs) = driver.wait_for_deadline(&outputs);
    assert_eq!((delay.as_micros().div_ceil(1000), driver.replica.get_epoch().term), (180, Term(2)));
    assert!(matches!(outputs[..], [Output::CallRegister { request: RegisterRequest::Read, .. }]));
}

#[test]
fn slow_store_prolongs_only_the_wait_for_a_competitor_that_needs_it() {
    let create_driver = || Driver { witness_round_trip: Duration::from_secs(60), ..Driver::recover(&[1]) };
    let mut driver = create_driver();
    driver.run(|replica, context| replica.campaign(context, PeerHealth::Healthy));
    let outputs = driver.receive(create_message(1, MessageBody::PreVoteReply { decision: VoteDecision::Contested }));
    assert_eq!(driver.wait_for_deadline(&outputs).0.as_micros().div_ceil(1000), 750);

    let mut driver = create_driver();
    let outputs = driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed));
    let register =
        Register { term: Term(2), voted_for: Some(REMOTE.into()), ..Register::new_initial(STORE_ID, create_pair()) };
    let outputs = driver.answer_call(&outputs, create_value_reply(register));
    assert_eq!(driver.wait_for_deadline(&outputs).0.as_micros().div_ceil(1000), 270_000);
}

#[test]
fn reply_for_an_earlier_boot_counts_only_for_its_term() {
    let mut driver = Driver::recover(&[1]);
    let outputs = driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed));
    let tag = RegisterCallTag { boot_id: BootId(99), ..find_call_tag(&outputs).unwrap() };
    let reply = create_value_reply(Register { term: Term(5), ..Register::new_initial(STORE_ID, create_pair()) });
    let outputs = driver.run(|replica, context| replica.handle_register_reply(context, tag, reply));
    assert_eq!((find_call_tag(&outputs), driver.replica.get_epoch().term), (None, Term(5)));
}

#[test]
fn vote_for_an_earlier_boot_elects_nobody() {
    let mut driver = Driver::recover(&[1]);
    driver.run(|replica, context| replica.campaign(context, PeerHealth::Healthy));
    driver.receive(create_message(1, MessageBody::PreVoteReply { decision: VoteDecision::Granted }));
    let reply = MessageBody::VoteReply { candidate_boot_id: BootId(99), decision: VoteDecision::Granted };
    driver.receive(create_message(2, reply));
    assert!(!driver.replica.is_leader());
}

#[test]
fn follower_stops_instead_of_truncating_a_committed_entry() {
    let mut driver = Driver::recover(&[1, 1]);
    let entries = create_entries(&[1, 2]).into();
    let append = Append { previous: LogPosition::default(), commit_index: LogIndex(0), read_round: 0, entries };
    driver.receive(create_message(2, MessageBody::Append(append)));
    assert_eq!(driver.get_stop_reason(), Some(StopReason::CommittedEntryConflict { index: LogIndex(2) }));
    assert_eq!(*driver.replica.get_log(), create_log(&[1, 1]));
}

#[test]
fn leader_stops_if_it_lacks_an_entry_that_its_peer_has_committed() {
    let mut driver = Driver::elect();
    let reply = SynchronizeReply {
        session: 1,
        commit_position: create_position(1, 3),
        uncommitted_run_ends: Vec::new(),
        verification_nonce: None,
        new_store_id: None,
    };
    driver.receive(create_message(2, MessageBody::SynchronizeReply(Box::new(reply))));
    assert_eq!(driver.get_stop_reason(), Some(StopReason::CommittedEntryConflict { index: LogIndex(3) }));
}

/// Returns the leader of [`Driver::elect`], synchronized with a peer that has its first two entries.
fn create_synchronized_leader() -> Driver {
    let mut driver = Driver::elect();
    let reply = SynchronizeReply {
        session: 1,
        commit_position: create_position(1, 2),
        uncommitted_run_ends: Vec::new(),
        verification_nonce: None,
        new_store_id: None,
    };
    driver.receive(create_message(2, MessageBody::SynchronizeReply(Box::new(reply))));
    driver
}

fn create_acknowledgement(durable_index: u64, read_round: u64) -> MessageBody {
    MessageBody::Acknowledge(Acknowledgement { durable_index: LogIndex(durable_index), read_round })
}

fn create_append(previous: LogPosition, entries: &[Entry]) -> MessageBody {
    MessageBody::Append(Append { previous, commit_index: LogIndex(9), read_round: 0, entries: entries.into() })
}

#[test]
fn impossible_message_halts_the_replica_and_commits_nothing() {
    let (sender, known_leader) = (REMOTE.replica_id, LOCAL.replica_id);
    let cases = [
        (
            create_synchronized_leader(),
            create_acknowledgement(4, 0),
            Defect::AcknowledgementBeyondLog { sender, durable_index: LogIndex(4), last_index: LogIndex(3) },
        ),
        (
            create_synchronized_leader(),
            create_acknowledgement(3, 1),
            Defect::ReadRoundNotStarted { sender, read_round: 1 },
        ),
        (
            create_synchronized_leader(),
            MessageBody::Synchronize { session: 1 },
            Defect::SecondLeader { term: Term(2), known_leader, sender },
        ),
        (
            Driver::recover(&[1, 1]),
            create_append(create_position(1, 2), &create_entries(&[1, 1, 3])[2..]),
            Defect::EntryOfLaterTerm { leader_term: Term(2), entry_term: Term(3) },
        ),
    ];
    for (mut driver, body, expected) in cases {
        let outputs = driver.receive(create_message(2, body));
        let status = driver.replica.get_status();
        assert_eq!((status.role, status.blocked_reason), (Role::Stopped, Some(BlockedReason::Halted(expected))));
        assert_eq!(driver.replica.get_commit_index(), LogIndex(2));
        assert!(
            outputs.contains(&Output::Send { recipient: sender, message: create_message(2, MessageBody::Unavailable) })
        );
    }
}

#[test]
fn halted_replica_takes_no_further_part() {
    let mut driver = Driver::recover(&[1, 1]);
    let entries = create_entries(&[1, 1, 1, 1]);
    driver.receive(create_message(1, create_append(create_position(1, 2), &entries[3..])));
    let blocked_reason = driver.replica.get_status().blocked_reason;
    assert!(
        matches!(blocked_reason, Some(BlockedReason::Halted(Defect::EntriesOutOfSequence(_)))),
        "{blocked_reason:?}"
    );

    let outputs = driver.receive(create_message(1, create_append(create_position(1, 2), &entries[2..])));
    let refusal = Output::Send { recipient: REMOTE.replica_id, message: create_message(1, MessageBody::Unavailable) };
    assert_eq!(outputs, [refusal]);
    assert_eq!(driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed)), []);
    driver.run(|replica, context| {
        assert_eq!(
            replica.force_recovery(context, Generation(1), Generation(2), Duration::MAX, &[]),
            Err(RequestError::Halted)
        )
    });
}

#[test]
fn stale_message_is_reported_and_changes_nothing() {
    let restarted_peer = ProcessId { boot_id: BootId(2), ..REMOTE };
    let cases = [
        (REMOTE, create_message(1, create_acknowledgement(9, 9))),
        (REMOTE, create_message(1, MessageBody::Synchronize { session: 1 })),
        (restarted_peer, create_message(2, create_acknowledgement(3, 0))),
    ];
    for (sender, message) in cases {
        let mut driver = create_synchronized_leader();
        let expected = driver.replica.clone();
        let outputs = driver.run(|replica, context| replica.handle_message(context, sender, message));
        assert!(outputs.contains(&Output::InputWasStale(StaleInput::Message)), "{outputs:?}");
        assert_eq!(driver.replica, expected);
    }
}

#[test]
fn steady_state_messages_are_small_and_one_entry_is_stored_inline() {
    let entries = create_entries(&[1, 1])[1..].into();
    let append = Append { previous: create_position(1, 1), commit_index: LogIndex(1), read_round: 1, entries };
    let encoded = postcard::to_stdvec(&create_message(1, MessageBody::Append(append.clone()))).unwrap();
    assert_eq!(encoded.len() - b"debit".len(), 14);
    let MessageBody::Append(decoded) = postcard::from_bytes::<Message>(&encoded).unwrap().body else { panic!() };
    assert!(decoded == append && !decoded.entries.spilled());

    let acknowledgement = MessageBody::Acknowledge(Acknowledgement { durable_index: LogIndex(2), read_round: 1 });
    assert_eq!(postcard::to_stdvec(&create_message(1, acknowledgement)).unwrap().len(), 5);
}

/// Returns a rolled-back replica to which its leader has sent entry 3, and no verification target.
fn create_partly_resynchronized_replica() -> Driver {
    let mut driver = Driver::recover(&[1, 1]);
    let outputs = driver.run(|replica, context| replica.invalidate_disk(context, DiskCheckResult::RolledBack));
    driver.answer_call(&outputs, create_value_reply(Register::new_initial(STORE_ID, create_pair())));
    driver.receive(create_message(1, MessageBody::Synchronize { session: 1 }));
    let entries = create_entries(&[1, 1, 1])[2..].into();
    let append = Append { previous: create_position(1, 2), commit_index: LogIndex(2), read_round: 0, entries };
    driver.receive(create_message(1, MessageBody::Append(append)));
    assert_eq!(driver.replica.get_log().get_last_index(), LogIndex(3));
    driver
}

#[test]
fn rolled_back_replica_restores_entries_only_after_its_leader_has_failed_or_reconnected() {
    let leader_failures: [fn(&mut Replica, &mut Context); 2] = [
        |replica, context| replica.campaign(context, PeerHealth::Failed),
        |replica, context| replica.handle_link_established(context, REMOTE.replica_id),
    ];
    let restore_entry_4 = |replica: &mut Replica, context: &mut Context| {
        replica.restore_entries(context, Generation(1), create_entries(&[1; 4])[3..].into());
    };
    for report_failure in leader_failures {
        let mut driver = create_partly_resynchronized_replica();
        driver.run(restore_entry_4);
        assert_eq!(driver.replica.get_log().get_last_index(), LogIndex(3));
        driver.run(report_failure);
        driver.run(restore_entry_4);
        assert_eq!(driver.replica.get_log().get_last_index(), LogIndex(4));
    }
}

#[test]
fn restored_truncation_withdraws_the_acknowledgement_of_its_entry() {
    let mut driver = create_partly_resynchronized_replica();
    driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed));
    let outputs = driver.run(|replica, context| assert!(replica.restore_truncation(context)));
    let request = Output::Send { recipient: REMOTE.replica_id, message: create_message(1, MessageBody::NotLeading) };
    assert!(outputs.contains(&request), "{outputs:?}");
    let message = create_message(1, create_acknowledgement(2, 0));
    assert!(outputs.contains(&Output::Send { recipient: REMOTE.replica_id, message }), "{outputs:?}");
}

#[test]
fn removal_requires_the_paired_epoch_that_may_have_committed_a_command() {
    // Each case has the term of each entry, and the expected index for a `commit_index` of 2. Odd terms are solo.
    let cases: [(&[u64], u64); 8] = [
        // A rejoin has committed a command of the solo epoch, or of its own.
        (&[1, 1, 1, 2], 4),
        (&[1, 1, 2, 2], 3),
        (&[1, 1, 1, 2, 4, 5, 5], 5),
        // A leader was cut off, and tried to fence its peer.
        (&[2, 2, 2, 2], 2),
        (&[2, 2, 2, 3, 3], 2),
        (&[2, 2, 4, 5, 5], 2),
        // No command follows `commit_index`.
        (&[1, 1, 2, 3, 4], 2),
        (&[2, 2], 2),
    ];
    for (terms, expected_index) in cases {
        let mut log = LogSummary::default();
        for mut entry in create_entries(terms) {
            if let EntryPayload::EpochStart(start) = &mut entry.payload {
                start.is_solo = entry.epoch.term.0 % 2 == 1;
            }
            log.push(&entry).unwrap();
        }
        let expected = create_position(terms[expected_index as usize - 1], expected_index);
        assert_eq!(log.find_position_for_removal(LogIndex(2)), Some(expected), "{terms:?}");
    }
}

#[test]
fn log_summary_rejects_entries_that_do_not_continue_it() {
    let mut log = create_log(&[1, 2]);
    let gap = create_entries(&[1, 2, 2, 2]).pop().unwrap();
    assert!(matches!(log.push(&gap), Err(LogSummaryError::IndexNotConsecutive { .. })));
    for terms in [[1, 1, 1], [1, 1, 2], [1, 3, 3]] {
        let entry = create_entries(&terms).pop().unwrap();
        assert!(matches!(log.push(&entry), Err(LogSummaryError::InvalidEpoch { .. })), "{terms:?}");
    }
    assert_eq!(log, create_log(&[1, 2]));
}

#[test]
fn replica_that_has_read_its_fence_neither_uses_nor_grants_a_vote_for_an_earlier_log() {
    let mut driver = Driver::recover(&[1, 1]);
    let outputs = driver.run(|replica, context| replica.campaign(context, PeerHealth::Failed));
    let register = Register {
        term: Term(1),
        last_epoch: Epoch { term: Term(1), subterm: Subterm(1) },
        replication_set: ReplicationSet::Alone(REMOTE.replica_id),
        ..Register::new_initial(STORE_ID, create_pair())
    };
    let version = RegisterVersion(Bytes::new());
    driver.answer_call(&outputs, RegisterReply::Value(VersionedRegister { register, version }));

    driver.receive(create_message(1, MessageBody::PreVoteReply { decision: VoteDecision::Granted }));
    assert_eq!(driver.replica.get_epoch().term, Term(1));
    driver.receive(create_message(2, MessageBody::RequestVote { last_position: create_position(1, 3) }));
    assert_eq!(driver.replica.get_hard_state().ballot, Ballot::Unused);
}

proptest! {
    #[test]
    fn log_summary_agrees_with_the_entries(
        mut terms in prop::collection::vec(1..6u64, 0..20),
        compacted_index in 0..25u64,
        last_kept_index in 0..25u64,
    ) {
        terms.sort_unstable();
        let mut log = create_log(&terms);
        log.compact(LogIndex(compacted_index));
        log.truncate(LogIndex(last_kept_index));
        terms.truncate(last_kept_index.max(compacted_index) as usize);
        prop_assert_eq!(log.validate(), Ok(()));
        prop_assert_eq!(log.get_last_index().0, terms.len() as u64);
        for (term, index) in terms.iter().zip(1..).filter(|(_, index)| *index >= log.get_compacted_index().0) {
            prop_assert!(log.contains(create_position(*term, index)));
        }
    }

    /// Small bytes decode to messages whose terms and indexes are near the replica's.
    #[test]
    fn arbitrary_messages_keep_the_invariants(
        is_leader: bool,
        messages in prop::collection::vec((1..4u8, 0..13u8, prop::collection::vec(0..4u8, 40)), 0..40),
    ) {
        let mut driver = if is_leader { Driver::elect() } else { Driver::recover(&[1, 1]) };
        for (term, kind, fields) in messages {
            if let Ok(message) = postcard::from_bytes(&[&[1, term, kind], &fields[..]].concat()) {
                driver.receive(message);
                let blocked_reason = driver.replica.get_status().blocked_reason;
                prop_assert!(!matches!(blocked_reason, Some(BlockedReason::Halted(Defect::BrokenInvariant(_)))));
            }
        }
    }
}
