mod channel_model;
mod debit_copies;

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{Entry, LogIndex};
use twinlog_core::{Decoder, StoredVersion};
use twinlog_proto::v1::{self as api, AppendRequest, Credit, CreditState, NewHold, Payer};

use super::*;
use crate::{
    AppliedState, ChannelPosition, Command, CommandEncoder, CommandHeader, CreditOrigin, CreditRef, Fingerprint,
    HoldRef, IndexValue, LeaderState, LogView, Record, RowKey, SystemRecord, TimerRef,
};

const CREDIT: CreditRef = CreditRef {
    key: b"k",
    amount: 30,
    requires_existing: true,
    balance_limit: 0,
    headers: b"\x01a\x01b",
    is_in_ledger: false,
    debit: b"",
};
/// The payer of holds.
const PAYER: CreditRef = CreditRef { headers: b"", ..CREDIT };
/// The last term of the destination that the source knows.
const MAX_TERM: u64 = 5;
const OUTBOX_RECORD: SystemRecord =
    SystemRecord::Outbox { destination_group: 7, generation: 1, term: 2, credit: CREDIT };

/// Applies the records that `fill_transaction` adds as the entry at `index`, and returns its command.
fn apply_transaction(
    state: &mut AppliedState,
    index: u64,
    fill_transaction: impl FnOnce(&mut Transaction<'_>),
) -> Bytes {
    let rows = Rows::default();
    let mut transaction = Transaction::new(0, state, &rows, CommandHeader::new(StoredVersion::V5, 100));
    fill_transaction(&mut transaction);
    let command = transaction.into_command(&mut CommandEncoder::default()).unwrap();
    state.apply(LogIndex(index), &Command::verify(&command).unwrap());
    command
}

#[test]
fn system_records_have_their_golden_bytes() {
    let (position, hold) =
        (ChannelPosition { sequence: 9, generation: 1, term: 2 }, HoldRef { deadline_ms: 5, credit: CREDIT });
    let timer = Some(TimerRef { due_ms: 5, hold_offset: 6, hold_id: b"h" });
    let origin = CreditOrigin { source_group: 7, sequence: 9 };
    let cases: [(_, &[u8], &[u8]); 12] = [
        (SystemRecord::Decline { payment: b"p" }, b"\x07", b"p"),
        (
            SystemRecord::Outbox {
                destination_group: 7,
                generation: 1,
                term: 2,
                credit: CreditRef { balance_limit: 9, is_in_ledger: true, debit: b"d", ..CREDIT },
            },
            b"",
            b"\x07\x01\x02\x3d\x00\x09\x00\x00\x01\x01d\x01k\x01a\x01b",
        ),
        (OUTBOX_RECORD, b"", b"\x07\x01\x02\x3d\x01k\x01a\x01b"),
        (
            SystemRecord::Outbox {
                destination_group: 7,
                generation: 1,
                term: 2,
                credit: CreditRef { balance_limit: 9, ..CREDIT },
            },
            b"",
            b"\x07\x01\x02\x3d\x00\x09\x01k\x01a\x01b",
        ),
        (
            SystemRecord::Settled { destination_group: 7, position, first_sequence: 8 },
            b"\x01\x07\0\0\0",
            b"\x09\x01\x02\x01",
        ),
        (
            SystemRecord::Received { source_group: 7, position, in_doubt_until: Some(5) },
            b"\x02\x07\0\0\0",
            b"\x09\x01\x02\x05",
        ),
        (
            SystemRecord::Received { source_group: 7, position, in_doubt_until: None },
            b"\x02\x07\0\0\0",
            b"\x09\x01\x02",
        ),
        (SystemRecord::Hold { id: b"h", hold }, b"\x03h", b"\x05\x3d\x01k\x01a\x01b"),
        (SystemRecord::ClosedHold { id: b"h", hold, has_expired: true }, b"\x03h", b"\x01\x05\x3d\x01k\x01a\x01b"),
        (
            SystemRecord::Timer { delay_ms: 1, number: 2, timer },
            b"\x04\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0",
            b"\x05\x06h",
        ),
        (
            SystemRecord::Rejection { origin, checksum: 1, is_in_doubt: true },
            b"\x05\x07\0\0\0\x09\0\0\0\0\0\0\0\x01\0\0\0",
            b"\x01",
        ),
        (
            SystemRecord::Rejection { origin, checksum: 1, is_in_doubt: false },
            b"\x05\x07\0\0\0\x09\0\0\0\0\0\0\0\x01\0\0\0",
            b"",
        ),
    ];
    for (record, expected_key, expected_value) in cases {
        let (key, mut value) = (record.get_key(), Vec::new());
        record.encode_value(&mut value);
        assert_eq!(
            (key.as_ref().map_or(&[][..], |key| key.get_record_key()), &value[..]),
            (expected_key, expected_value)
        );
        assert_eq!(SystemRecord::parse(expected_key, expected_value, record.is_tombstone()), Ok(record));
    }
}

#[test]
fn state_keeps_its_outbox_timers_holds_and_logical_time() {
    let mut state = AppliedState::default();
    let command = apply_transaction(&mut state, 3, |transaction| {
        transaction.raise_logical_time(105);
        transaction.add_system_record(OUTBOX_RECORD);
    });
    assert_eq!(command[4..], *b"\xb0\x64\x05\x00\x01\x00\x15\x08\x07\x01\x02\x3d\x01k\x01a\x01b");
    apply_transaction(&mut state, 4, |transaction| {
        transaction.open_hold(PAYER, &NewHold::new("h", 1, Duration::from_millis(50)));
        transaction
            .add_system_record(SystemRecord::Hold { id: b"r", hold: HoldRef { deadline_ms: 0, credit: CREDIT } });
    });
    let bytes = state.encode();
    let expected_end =
        b"\x69\x01\x00\x03\x64\x69\x07\x01\x02\x07\x3d\x01k\x01a\x01b\x01\x32\x00\x01\x64\x64\x00\x00\x01\x01\x03\x64\x01";
    assert!(bytes.ends_with(expected_end), "{bytes:?}");
    assert_eq!(AppliedState::decode(&bytes), Ok(state));
}

#[test]
fn every_field_of_a_transfer_changes_the_fingerprint() {
    let (credit, second) = (|| Credit::new("b", 1), Duration::from_secs(1));
    let create_transfer = |credits: &[Credit]| AppendRequest::new_transfer(Payer::new("a"), credits.to_vec());
    let requests = [
        create_transfer(&[credit()]),
        create_transfer(&[credit(), credit()]),
        create_transfer(&[credit()]).with_top_up(),
        create_transfer(&[Credit::new("b", 2)]),
        create_transfer(&[Credit::new("c", 1)]),
        create_transfer(&[credit().with_group(0)]),
        create_transfer(&[credit().with_group(1)]),
        create_transfer(&[credit().with_header("h", "")]),
        create_transfer(&[Credit { require_existing: true, ..credit() }]),
        create_transfer(&[]).with_hold(NewHold::new("b", 1, second)),
        create_transfer(&[]).with_hold(NewHold::new("c", 1, second)),
        create_transfer(&[]).with_hold(NewHold::new("b", 2, second)),
        create_transfer(&[]).with_hold(NewHold::new("b", 1, 2 * second)),
        AppendRequest::new_transfer(Payer::new("c"), [credit()]),
        AppendRequest::new_transfer(Payer::new_external("a"), [credit()]),
        AppendRequest::new_capture(0, "a", [credit()]),
        AppendRequest::new_capture(0, "c", [credit()]),
    ];
    let fingerprints = requests.iter().map(|request| Fingerprint::from_request(request).get_bits());
    assert_eq!(fingerprints.collect::<std::collections::BTreeSet<_>>().len(), requests.len());
    let attempt = AppendRequest { credit_wait_ms: 5, ..requests[0].clone() };
    assert_eq!(Fingerprint::from_request(&attempt), Fingerprint::from_request(&requests[0]));
}

/// A log whose entries are all applied.
#[derive(Clone, Default)]
struct TestLog {
    state: AppliedState,
    records: Vec<Record>,
    /// The keys whose latest records the next transaction cannot read.
    unreadable_keys: Vec<RowKey>,
    /// The further keys that transactions look up.
    queried_keys: Vec<RowKey>,
    is_loss_repairable: bool,
    last_command: Bytes,
    /// The default is version 5.
    format_version: Option<StoredVersion>,
}

impl LogView for TestLog {
    fn get_applied_state(&self) -> (LogIndex, &AppliedState) {
        (LogIndex(0), &self.state)
    }

    fn get_entries_after(&self, _: LogIndex) -> impl Iterator<Item = &Entry> {
        std::iter::empty()
    }
}

impl TestLog {
    /// Logs a transaction at `timestamp_ms` that sees every row.
    fn log_transaction(&mut self, timestamp_ms: u64, fill_transaction: impl FnOnce(&mut Transaction<'_>)) {
        let mut latest_values = std::collections::BTreeMap::new();
        for record in &self.records {
            let key = match SystemRecord::parse(&record.key, &record.value, record.is_tombstone) {
                Ok(system_record) => system_record.get_key().unwrap(),
                Err(_) => RowKey::for_balance(&record.key),
            };
            latest_values.insert(key, (!record.is_tombstone).then(|| IndexValue::Record(record.clone().into())));
        }
        latest_values.entry(RowKey::for_balance(b"k")).or_default();
        self.queried_keys.iter().for_each(|key| _ = latest_values.entry(key.clone()).or_default());
        latest_values.entry(RowKey::for_received_position(0)).or_default();
        latest_values.extend(self.unreadable_keys.drain(..).map(|key| (key, Some(IndexValue::Lost))));
        let mut keys = RowKeys::default();
        latest_values.keys().for_each(|key| keys.insert(key.clone()));
        let mut rows =
            Rows::new(&mut LeaderState::new(self), self, keys, &mut latest_values.into_values().collect::<Vec<_>>());
        if !self.is_loss_repairable {
            rows.declare_loss_final();
        }
        let header = CommandHeader::new(self.format_version.unwrap_or(StoredVersion::V5), timestamp_ms);
        let mut transaction = Transaction::new(0, &self.state, &rows, header);
        fill_transaction(&mut transaction);
        if let Some(command) = transaction.into_command(&mut CommandEncoder::default()) {
            self.state.apply(LogIndex(1), &Command::verify(&command).unwrap());
            self.records.extend(crate::record::iterate_command_records(&command, 0));
            self.last_command = command;
        }
    }

    fn apply_delivery(&mut self, receiver: &mut CreditReceiver, delivery: &Delivery) -> Acknowledgement {
        let mut output = Vec::new();
        self.log_transaction(100, |transaction| {
            receiver.apply_deliveries(transaction, std::iter::once(delivery))[0].encode(&mut output)
        });
        Acknowledgement { has_two_copies: true, ..Acknowledgement::decode(&mut Decoder::new(&output)).unwrap() }
    }

    /// Returns whether `correction` is logged.
    fn apply_correction(&mut self, receiver: &mut CreditReceiver, correction: &api::ChannelCorrection) -> bool {
        let mut is_logged = false;
        Correction::new(correction).visit_keys(|key| self.queried_keys.push(key));
        self.log_transaction(100, |transaction| {
            is_logged = receiver.apply_correction(transaction, &Correction::new(correction)).is_ok();
        });
        is_logged
    }

    fn open_account(&mut self) {
        let credit = CreditRef { amount: 1, requires_existing: false, ..CREDIT };
        self.log_transaction(50, |transaction| _ = transaction.apply_credit(credit, None, 0));
    }

    fn get_balance(&self) -> &[u8] {
        &self.records.iter().rfind(|record| record.key == CREDIT.key).unwrap().value
    }

    fn expire_holds(&mut self, expiry: &mut HoldExpiry, timestamp_ms: u64) {
        expiry.start_batch(self.state.get_ledger(), timestamp_ms);
        self.log_transaction(timestamp_ms, |transaction| _ = expiry.apply_batch(transaction));
    }
}

#[test]
fn hold_whose_timer_is_lost_expires_once_after_requests_have_found_it() {
    let (mut log, mut expiry) = (TestLog::default(), HoldExpiry::default());
    log.log_transaction(100, |transaction| {
        transaction.open_hold(PAYER, &NewHold::new("h", 1, Duration::from_millis(50)))
    });
    log.records.pop();
    log.expire_holds(&mut expiry, 200);
    assert_eq!(
        (log.state.get_ledger().get_open_hold_count(), expiry.is_due(log.state.get_ledger(), u64::MAX)),
        (1, false)
    );
    for _ in 0..2 {
        expiry.report_overdue_hold(b"h");
        log.expire_holds(&mut expiry, 300);
    }
    log.expire_holds(&mut expiry, 400);
    // The key is absent, so each expiry would leave a rejected credit.
    let ledger = log.state.get_ledger();
    assert_eq!((ledger.get_open_hold_count(), ledger.count_rejected_credits()), (0, 1));
}

#[test]
fn step_moves_the_deadlines_of_earlier_holds_which_no_history_shows_as_new() {
    let (mut log, mut expiry) = (TestLog::default(), HoldExpiry::default());
    log.open_account();
    let open_hold = |log: &mut TestLog, time_ms, id, timeout_ms| {
        let hold = NewHold::new(id, 4, Duration::from_millis(timeout_ms));
        log.log_transaction(time_ms, |transaction| transaction.open_hold(PAYER, &hold));
    };
    open_hold(&mut log, 100, "short", 50);
    open_hold(&mut log, 100, "long", 500);
    let clock_reading = Some(crate::ClockReading { time_ms: 1100, step_ms: 1000, ..Default::default() });
    let mark = crate::TimeMarkCommand { timestamp_ms: 1100, clock_reading, ..Default::default() };
    log.state.apply(LogIndex(1), &Command::TimeMark(mark));
    assert_eq!(AppliedState::decode(&log.state.encode()).as_ref(), Ok(&log.state));
    open_hold(&mut log, 1100, "later", 50);

    // This entry expires "later", and then logs "long" again.
    log.expire_holds(&mut expiry, 1150);
    let payload = twinlog_consensus::EntryPayload::Command(log.last_command.clone());
    let mut history = crate::KeyHistory::new("k".into(), 0..u64::MAX, 9);
    history.search_entry(&Entry { index: LogIndex(1), epoch: Default::default(), payload });
    let changes = history.into_reply(Default::default()).changes;
    assert_eq!((changes.len(), changes[0].expired_hold.is_some(), &changes[0].new_hold), (1, true, &None));
    for (time_ms, expected_count) in [(1151, 1), (1599, 1), (1600, 0)] {
        log.expire_holds(&mut expiry, time_ms);
        assert_eq!(log.state.get_ledger().get_open_hold_count(), expected_count, "time_ms is {time_ms}");
    }
    assert_eq!(log.state.get_ledger(), &Default::default());
}

#[test]
fn hold_with_a_distinct_timeout_takes_few_timers_and_expires_within_a_second() {
    let (mut log, mut expiry) = (TestLog::default(), HoldExpiry::default());
    for timeout_ms in (1..64).map(|index| 1000 + index) {
        let hold = NewHold::new(timeout_ms.to_string(), 1, Duration::from_millis(timeout_ms));
        log.log_transaction(100, |transaction| transaction.open_hold(PAYER, &hold));
    }
    let start_offset = log.records.len();
    log.log_transaction(100, |transaction| {
        transaction.open_hold(PAYER, &NewHold::new("h", 1, Duration::from_millis(2047)))
    });
    for time_ms in 100..100 + 2047 + 1000 {
        log.expire_holds(&mut expiry, time_ms);
    }
    assert_eq!(log.state.get_ledger().get_open_hold_count(), 0);
    let rows = log.records[start_offset..]
        .iter()
        .flat_map(|record| SystemRecord::parse(&record.key, &record.value, record.is_tombstone));
    assert_eq!(
        rows.filter(|row| matches!(row, SystemRecord::Timer { timer: Some(TimerRef { hold_id: b"h", .. }), .. }))
            .count(),
        1
    );
}

#[test]
fn hold_expires_into_its_account_after_the_repair_of_its_timer_record_or_balance() {
    for key in [RowKey::for_timer(50, 0), RowKey::for_hold(b"h"), RowKey::for_balance(b"k")] {
        let (mut log, mut expiry) = (TestLog { is_loss_repairable: true, ..TestLog::default() }, HoldExpiry::default());
        log.open_account();
        log.log_transaction(100, |transaction| {
            transaction.open_hold(PAYER, &NewHold::new("h", 4, Duration::from_millis(50)))
        });
        log.unreadable_keys.push(key.clone());
        log.expire_holds(&mut expiry, 200);
        assert_eq!(log.state.get_ledger().get_open_hold_count(), 1, "{key:?}");
        log.expire_holds(&mut expiry, 3000);
        assert_eq!((log.state.get_ledger().get_open_hold_count(), log.get_balance()), (0, &b"5"[..]), "{key:?}");
    }
}

#[test]
fn rejected_credit_of_a_later_generation_gets_an_id_that_no_earlier_one_had() {
    let origin = Some(CreditOrigin { source_group: 7, sequence: 9 });
    for (generation, expected_id) in [(1, "rejected/7/9"), (5, "rejected/7/9/5")] {
        let mut log = TestLog::default();
        log.log_transaction(100, |transaction| assert!(!transaction.apply_credit(CREDIT, origin, generation)));
        assert_eq!(log.records[0].key, RowKey::for_hold(expected_id.as_bytes()).get_record_key());
    }
}

/// A source whose entries 1 and 2 each have a credit for group 7.
struct TestSource {
    state: AppliedState,
    sender: CreditSender,
}

impl TestSource {
    fn new() -> Self {
        Self::from_state(AppliedState::default())
    }

    /// Its sequences are 1 and 2. As a debit precedes each credit, no destination expects the sequence 0.
    fn with_leading_record() -> Self {
        let mut log = TestLog::default();
        log.open_account();
        Self::from_state(log.state)
    }

    fn from_state(mut state: AppliedState) -> Self {
        let mut sender = CreditSender::new(&state, 1);
        for index in [1, 2] {
            apply_transaction(&mut state, index, |transaction| transaction.add_system_record(OUTBOX_RECORD));
        }
        sender.add_new_credits(state.get_ledger());
        Self { state, sender }
    }

    fn set_protected_index(&mut self, index: u64) -> Vec<DeliveryKind> {
        let mut kinds = Vec::new();
        self.sender.set_protected_index(self.state.get_ledger(), LogIndex(index), |_, kind| kinds.push(kind));
        kinds
    }

    fn create_delivery(&mut self, kind: DeliveryKind) -> Option<Delivery> {
        Some(self.create_delivery_with_priority(kind, DeliveryPriority::High)?.0)
    }

    fn create_delivery_with_priority(
        &mut self,
        kind: DeliveryKind,
        min_priority: DeliveryPriority,
    ) -> Option<(Delivery, DeliveryPriority)> {
        let mut output = Vec::new();
        let (_, priority) = self.sender.encode_delivery(
            self.state.get_ledger(),
            (7, kind, min_priority),
            Some(MAX_TERM),
            (LogIndex(u64::MAX), false),
            &mut output,
        )?;
        let message = Bytes::from(output);
        Some((Delivery::decode(0, &mut Decoder::new(&message), &message).unwrap(), priority))
    }

    fn acknowledge_delivery(
        &mut self,
        delivery: &Delivery,
        received: ChannelPosition,
        has_two_copies: bool,
    ) -> AcknowledgementEffect {
        let acknowledgement = Acknowledgement {
            predecessor: delivery.predecessor,
            first_sequence: delivery.get_first_position().sequence,
            credit_count: delivery.credit_count,
            received,
            previous_position: None,
            logical_time: 0,
            rejections: Vec::new(),
            has_two_copies,
            relies_on_tail: false,
            is_match: true,
            is_leader_confirmed: true,
            generation: 1,
            term: MAX_TERM,
        };
        self.sender.end_delivery(7, DeliveryKind::Credits, DeliveryPriority::High);
        self.sender.handle_acknowledgement(self.state.get_ledger(), 7, &acknowledgement, |_, _| {})
    }

    /// Sends the next delivery to `receiver`, and returns the states that its acknowledgement shows.
    fn deliver_credits(&mut self, log: &mut TestLog, receiver: &mut CreditReceiver) -> Vec<CreditState> {
        let acknowledgement = log.apply_delivery(receiver, &self.create_delivery(DeliveryKind::Credits).unwrap());
        let mut states = Vec::new();
        self.sender.handle_acknowledgement(self.state.get_ledger(), 7, &acknowledgement, |_, state| states.push(state));
        states
    }

    fn get_position(&self, sequence: u64) -> ChannelPosition {
        self.state.get_ledger().find_credit(sequence).unwrap().get_position()
    }
}

#[test]
fn confirmation_resumes_when_the_source_has_two_copies_again() {
    let mut source = TestSource::new();
    assert_eq!(source.set_protected_index(2), [DeliveryKind::Credits]);
    let delivery = source.create_delivery(DeliveryKind::Credits).unwrap();
    source.acknowledge_delivery(&delivery, source.get_position(1), false);
    assert_eq!(source.set_protected_index(0), []);
    assert!(source.create_delivery(DeliveryKind::Confirmation).is_none());
    assert_eq!(source.set_protected_index(2), [DeliveryKind::Confirmation]);
}

#[test]
fn next_credit_does_not_wait_for_a_delayed_acknowledgement_and_needs_one_delivery() {
    for acknowledgement_order in [[0, 1], [1, 0]] {
        let (mut source, mut log) = (TestSource::with_leading_record(), TestLog::default());
        let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
        let acknowledgements =
            [(1, DeliveryPriority::Low), (2, DeliveryPriority::Normal)].map(|(index, expected_priority)| {
                assert_eq!(source.set_protected_index(index), [DeliveryKind::Credits]);
                let (delivery, priority) =
                    source.create_delivery_with_priority(DeliveryKind::Credits, DeliveryPriority::Low).unwrap();
                assert_eq!((delivery.credit_count, priority), (index as usize, expected_priority));
                source.sender.schedule_deliveries(7, |kind| panic!("a delivery of {kind:?} repeats the one in flight"));
                Acknowledgement { has_two_copies: true, ..log.apply_delivery(&mut receiver, &delivery) }
            });
        let mut sequences = Vec::new();
        for index in acknowledgement_order {
            let ledger = source.state.get_ledger();
            source
                .sender
                .handle_acknowledgement(ledger, 7, &acknowledgements[index], |sequence, _| sequences.push(sequence));
        }
        assert_eq!((sequences, source.sender.get_pending_count()), (vec![1, 2], 0));
    }
}

/// The leader holds trims only for an acknowledgement whose first credit is in the outbox (X20).
#[test]
fn acknowledgement_whose_first_credit_is_settled_has_no_effect() {
    let (mut source, mut log) = (TestSource::with_leading_record(), TestLog::default());
    let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
    let [first, second] = [1, 2].map(|index| {
        source.set_protected_index(index);
        log.apply_delivery(&mut receiver, &source.create_delivery(DeliveryKind::Credits).unwrap())
    });
    source.sender.handle_acknowledgement(source.state.get_ledger(), 7, &first, |_, _| {});
    apply_transaction(&mut source.state, 3, |transaction| source.sender.settle_credits(transaction));
    source.sender.handle_acknowledgement(source.state.get_ledger(), 7, &second, |_, _| {});
    assert_eq!(source.sender.get_pending_count(), 1);
}

#[test]
fn credit_is_sent_again_after_a_delivery_of_low_priority_that_has_not_settled_it() {
    let mut source = TestSource::with_leading_record();
    source.set_protected_index(2);
    source.create_delivery_with_priority(DeliveryKind::Credits, DeliveryPriority::Low).unwrap();
    source.sender.end_delivery(7, DeliveryKind::Credits, DeliveryPriority::Low);
    let mut kinds = Vec::new();
    source.sender.schedule_deliveries(7, |kind| kinds.push(kind));
    assert_eq!(kinds, [DeliveryKind::Credits]);
}

#[test]
fn leader_of_an_earlier_term_than_an_acknowledgement_logs_no_credit() {
    let mut source = TestSource::with_leading_record();
    source.set_protected_index(2);
    let delivery = source.create_delivery(DeliveryKind::Credits).unwrap();
    for (term, expected_match) in [(MAX_TERM - 1, false), (MAX_TERM, true)] {
        let mut log = TestLog::default();
        let acknowledgement = log.apply_delivery(&mut CreditReceiver::new(&log.state, 1, term), &delivery);
        assert_eq!([acknowledgement.is_match, !log.records.is_empty()], [expected_match; 2]);
    }
}

#[test]
fn reversal_applies_once_and_does_not_reopen_a_closed_account() {
    for (is_open, expected_key, expected_value) in [(true, "k", "-29"), (false, "k/suspense", "-30")] {
        let mut log = TestLog::default();
        if is_open {
            log.open_account();
        }
        let reversals = vec![api::CreditReversal { credit: Some(Credit::new("k", 30)), ..Default::default() }];
        let correction = api::ChannelCorrection { reversals, ..Default::default() };
        let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
        assert_eq!([(); 2].map(|()| log.apply_correction(&mut receiver, &correction)), [true, false]);
        let [.., reversal, _] = &log.records[..] else { panic!("the correction has no records") };
        assert_eq!((&reversal.key[..], &reversal.value[..]), (expected_key.as_bytes(), expected_value.as_bytes()));
    }
}

#[test]
fn reversal_succeeds_although_the_suspense_key_has_no_balance() {
    let mut log = TestLog::default();
    let text_record = crate::RecordRef { key: b"k/suspense", value: b"text", ..Default::default() };
    log.log_transaction(50, |transaction| transaction.add_record(text_record));
    let reversals = vec![api::CreditReversal { credit: Some(Credit::new("k", 30)), ..Default::default() }];
    let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
    assert!(log.apply_correction(&mut receiver, &api::ChannelCorrection { reversals, ..Default::default() }));
    let [_, reversal, _] = &log.records[..] else { panic!("the log has {} records, expected 3", log.records.len()) };
    assert!(reversal.key.starts_with(b"k/suspense/"), "the key is {:?}", reversal.key);
    assert_eq!(&reversal.value[..], b"-30");
}

#[test]
fn channel_stops_if_both_ends_have_lost_their_positions() {
    let (mut source, mut log) = (TestSource::with_leading_record(), TestLog::default());
    // The log is as late as the debit, so the delivery needs the row.
    log.log_transaction(100, |transaction| transaction.add_record(crate::RecordRef::default()));
    let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
    source.set_protected_index(1);
    for _ in 0..2 {
        log.unreadable_keys.push(RowKey::for_received_position(0));
        source.deliver_credits(&mut log, &mut receiver);
        let mut keys = RowKeys::default();
        keys.insert(RowKey::for_settled_position(7));
        let rows = Rows::new(&mut LeaderState::new(&log), &log, keys, &mut [Some(IndexValue::Lost)]);
        source.sender.load_position(7, &rows);
    }
    assert_eq!(log.state.get_ledger().count_rejected_credits(), 0);
    assert!(source.sender.get_stopped_channels().contains_key(&7));
}

/// Rejects a credit with `headers` for each of `hold_count` keys, and turns each into a hold with a deadline.
fn open_holds_from_rejected_credits(log: &mut TestLog, hold_count: u64, headers: &[u8]) {
    for sequence in 0..hold_count {
        let key = format!("{sequence:01024}");
        log.queried_keys.push(RowKey::for_balance(key.as_bytes()));
        let (credit, origin) =
            (CreditRef { key: key.as_bytes(), headers, ..CREDIT }, CreditOrigin { source_group: 1, sequence });
        log.log_transaction(100, |transaction| assert!(!transaction.apply_credit(credit, Some(origin), 1)));
        let new_hold = NewHold::new(sequence.to_string(), 30, Duration::from_millis(50));
        let request = AppendRequest::new_void(0, format!("rejected/1/{sequence}")).with_hold(new_hold);
        let leadership = (twinlog_consensus::Generation(1), twinlog_consensus::Term(1));
        let transfer = Transfer::new(0, leadership, (request.transfer.as_ref().unwrap(), b"key"), &Default::default());
        log.log_transaction(100, |transaction| assert!(transfer.evaluate(transaction, 0).is_ok()));
    }
}

#[test]
fn hold_from_a_rejected_credit_keeps_its_headers_and_its_expiry_fits_into_an_entry() {
    let (mut log, mut expiry, mut headers) = (TestLog::default(), HoldExpiry::default(), b"\x01a".to_vec());
    twinlog_core::put_prefixed_bytes(&mut headers, &[0; 4095]);
    open_holds_from_rejected_credits(&mut log, 400, &headers);
    for _ in 0..10 {
        log.expire_holds(&mut expiry, 200);
        let byte_count = log.last_command.len();
        assert!(byte_count <= twinlog_proto::limits::MAX_APPEND_BYTES, "an entry has {byte_count} bytes");
    }
    assert_eq!(log.state.get_ledger().count_rejected_credits(), 400);
    for record in &log.records {
        if let Ok(SystemRecord::Hold { hold, .. }) =
            SystemRecord::parse(&record.key, &record.value, record.is_tombstone)
        {
            assert!(hold.credit.headers == headers, "the hold at offset {} lacks the headers", record.offset);
        }
    }
}

#[test]
fn credits_after_a_lost_position_become_holds_and_stay_pending() {
    for has_failover in [false, true] {
        let (mut source, mut log) = (TestSource::with_leading_record(), TestLog::default());
        log.open_account();
        source.set_protected_index(2);
        let delivery = source.create_delivery(DeliveryKind::Credits).unwrap();
        log.apply_delivery(&mut CreditReceiver::new(&log.state, 1, MAX_TERM), &delivery);

        // The acknowledgement is lost, and each credit is repeated in a separate delivery.
        let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
        source.set_protected_index(1);
        for _ in 0..2 {
            log.unreadable_keys.push(RowKey::for_received_position(0));
            assert_eq!(source.deliver_credits(&mut log, &mut receiver), []);
            let mut keys = RowKeys::default();
            keys.insert(RowKey::for_settled_position(7));
            source.sender.load_position(7, &Rows::new(&mut LeaderState::new(&log), &log, keys, &mut [None]));
        }
        log.unreadable_keys.push(RowKey::for_received_position(0));
        assert!(log.apply_correction(&mut receiver, &api::ChannelCorrection { in_doubt: true, ..Default::default() }));
        for index in [1, 2] {
            source.set_protected_index(index);
            let states = source.deliver_credits(&mut log, &mut receiver);
            assert_eq!((log.get_balance(), states), (&b"61"[..], vec![CreditState::Pending]));
            assert_eq!(log.state.get_ledger().count_rejected_credits(), index);
            if has_failover {
                receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
            }
        }

        apply_transaction(&mut source.state, 5, |transaction| {
            transaction.raise_logical_time(101);
            transaction.add_system_record(OUTBOX_RECORD);
        });
        source.sender.add_new_credits(source.state.get_ledger());
        source.set_protected_index(5);
        assert_eq!(source.deliver_credits(&mut log, &mut receiver), [CreditState::Applied]);
        assert_eq!(log.get_balance(), b"91");
    }
}

#[test]
fn replay_of_a_credit_that_an_earlier_correction_has_declared_in_doubt_becomes_a_hold() {
    let mut log = TestLog::default();
    log.open_account();
    let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
    assert!(log.apply_correction(&mut receiver, &api::ChannelCorrection { in_doubt: true, ..Default::default() }));
    let create_replay =
        |sequence, amount| api::OutboxCredit { sequence, credit: Some(Credit::new("k", amount)), ..Default::default() };
    let correction = api::ChannelCorrection {
        received_offset: Some(1),
        replays: vec![create_replay(1, 30), create_replay(2, 4)],
        replay_logical_times: vec![100, 101],
        ..Default::default()
    };
    log.log_transaction(200, |transaction| {
        assert_eq!(receiver.apply_correction(transaction, &Correction::new(&correction)), Ok(1));
    });
    assert_eq!((log.get_balance(), log.state.get_ledger().count_rejected_credits()), (&b"5"[..], 1));
}

#[test]
fn duplicate_whose_rejection_is_lost_stays_pending() {
    let (mut source, mut log) = (TestSource::with_leading_record(), TestLog::default());
    let mut receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
    source.set_protected_index(2);
    log.apply_delivery(&mut receiver, &source.create_delivery(DeliveryKind::Credits).unwrap());
    let origin = CreditOrigin { source_group: 0, sequence: 1 };
    log.unreadable_keys.push(RowKey::for_rejection(origin, source.get_position(1).compute_checksum()));
    assert_eq!(source.deliver_credits(&mut log, &mut receiver), [CreditState::Pending, CreditState::Rejected]);

    let mut source_log = TestLog::default();
    source_log.log_transaction(100, |transaction| source.sender.settle_credits(transaction));
    source_log.log_transaction(100, |transaction| {
        let rejection = transaction.rows.find_rejection(&RowKey::for_rejection(origin, 0));
        assert_eq!(delivery::get_credit_state(rejection), CreditState::Pending);
    });
}
