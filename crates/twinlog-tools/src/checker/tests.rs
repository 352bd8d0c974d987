//! Each test builds a correct history of one group, breaks it in one way, and expects the matching violation.

use std::{collections::BTreeSet, ops::Range};

use super::{ViolationKind::*, *};
use crate::{
    history::*,
    records::{RecordSummary, compute_digest},
    workload::{FaultSpec, Workload},
};

const KEY: u32 = 7;
const OTHER_KEY: u32 = 8;

/// A history of one group on nodes 0 and 1, in which node 0 executes each call as it is added.
struct TestHistory {
    history: History,
    now_us: u64,
}

impl TestHistory {
    fn new() -> Self {
        let copies = [0, 1].map(|node_id| CopySummary { node_id, end_offset: 0, digest: 0, error: None }).to_vec();
        let history = History {
            snapshots: Vec::new(),
            workload: Workload::parse_toml(include_str!("../../../../workloads/demo.toml")).unwrap(),
            settings: ClusterSettings::default(),
            faults: Vec::new(),
            streams: vec![Stream::default()],
            groups: vec![GroupLog { node_ids: vec![0, 1], copies, ..GroupLog::default() }],
        };
        Self { history, now_us: 1000 }
    }

    /// Returns a history with appends at 1,000, 2,000 and 3,000 µs. Each call takes 500 µs.
    fn with_three_appends() -> Self {
        let mut test = Self::new();
        for key in [KEY, OTHER_KEY, KEY] {
            test.add_append(key);
        }
        test
    }

    fn get_log(&mut self) -> &mut GroupLog {
        &mut self.history.groups[0]
    }

    fn get_operation(&mut self, index: usize) -> &mut Operation {
        &mut self.history.streams[0].operations[index]
    }

    fn add_operation(&mut self, kind: OperationKind, key: u32, detail: Option<Detail>) -> &mut Operation {
        let index = self.history.streams[0].operations.len();
        let operation = Operation {
            kind,
            key,
            outcome: Outcome::Succeeded,
            start_us: self.now_us,
            duration_us: 500,
            offset: self.get_log().get_end_offset(),
            detail: detail.map(Box::new),
            ..Operation::default()
        };
        self.now_us += 1000;
        for (record_index, key) in operation.get_written_keys().into_iter().enumerate() {
            let id = RecordId::new(0, index, record_index);
            self.get_log().records.push(RecordSummary { id, key, is_intact: true });
        }
        self.history.streams[0].operations.push(operation);
        self.get_operation(index)
    }

    fn add_append(&mut self, key: u32) -> &mut Operation {
        self.add_operation(OperationKind::Append, key, None)
    }

    /// Returns the states of both keys when the log ended at `end_offset`.
    fn get_key_states(&mut self, end_offset: usize) -> Detail {
        let records = &self.get_log().records[..end_offset];
        let find_latest = |key| records.iter().rposition(|record| record.key == key);
        let states = [KEY, OTHER_KEY]
            .map(|key| KeyState { key, latest: find_latest(key).map(|offset| (offset as u64, records[offset])) });
        Detail::Keys(states.into())
    }

    fn add_get(&mut self, state_offset: usize) -> &mut Operation {
        let states = self.get_key_states(state_offset);
        self.add_operation(OperationKind::Get, 0, Some(states))
    }

    fn add_transfer(&mut self, state_offset: usize) {
        let states = self.get_key_states(state_offset);
        self.add_operation(OperationKind::TransferAppend, 0, Some(states));
    }

    fn add_conflict(&mut self, state_offset: usize) -> &mut Operation {
        let operation = self.add_get(state_offset);
        (operation.kind, operation.outcome) = (OperationKind::TransferAppend, Outcome::Conflict);
        operation
    }

    fn get_range(&mut self, offsets: Range<u64>) -> Detail {
        let digest = compute_digest(self.get_log().get_records(offsets.clone()).unwrap().iter().copied());
        Detail::Range(RecordRange { offsets, is_contiguous: true, digest })
    }

    fn add_subscriber(&mut self, deliveries: &[Range<u64>]) {
        let mut stream = Stream { id: 9, role: StreamRole::Subscriber, ..Stream::default() };
        for offsets in deliveries {
            stream.operations.push(Operation {
                kind: OperationKind::Delivery,
                outcome: Outcome::Succeeded,
                start_us: self.now_us,
                offset: offsets.end,
                detail: Some(Box::new(self.get_range(offsets.clone()))),
                ..Operation::default()
            });
        }
        self.history.streams.push(stream);
    }

    fn add_fault(&mut self, arguments: &str, span_us: Range<u64>) -> &mut FaultRecord {
        let spec = FaultSpec::parse_arguments(arguments).unwrap();
        let (fault, effective_us) = (spec.resolve_targets(4, 0).unwrap(), vec![span_us.clone()]);
        self.history.faults.push(FaultRecord { fault, span_us, effective_us, copy_us: None, restored_us: None });
        self.history.faults.last_mut().unwrap()
    }

    #[track_caller]
    fn assert_violations(&self, expected_kinds: &[ViolationKind]) -> CheckResult {
        let verdict = check_history(&self.history);
        let kinds: BTreeSet<_> = verdict.violations.iter().map(|violation| violation.kind).collect();
        assert_eq!(kinds, expected_kinds.iter().copied().collect(), "{verdict}");
        verdict
    }
}

#[test]
fn correct_history_is_accepted_and_counted() {
    let mut test = TestHistory::with_three_appends();
    test.add_get(3);
    test.add_transfer(3);
    test.add_conflict(3);
    let range = test.get_range(1..4);
    test.add_operation(OperationKind::Read, 0, Some(range));
    test.add_append(KEY).outcome = Outcome::Unknown;
    test.add_append(KEY).outcome = Outcome::Unknown;
    test.get_log().records.pop();
    test.add_subscriber(&[0..2, 2..6]);
    let verdict = test.assert_violations(&[]);
    assert_eq!((verdict.verified_records, verdict.verified_reads), (5, 4));
}

#[test]
fn lost_write_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.get_log().records.pop();
    test.assert_violations(&[LostWrite]);
}

#[test]
fn duplicated_write_is_rejected() {
    for outcome in [Outcome::Succeeded, Outcome::Unknown] {
        let mut test = TestHistory::with_three_appends();
        test.get_operation(2).outcome = outcome;
        test.get_log().records.extend_from_within(2..);
        test.assert_violations(&[DuplicatedWrite]);
    }
}

#[test]
fn reordered_writes_are_rejected_unless_they_overlap() {
    let mut test = TestHistory::with_three_appends();
    test.get_log().records.swap(1, 2);
    (test.get_operation(1).offset, test.get_operation(2).offset) = (2, 1);
    test.assert_violations(&[RealTimeOrder]);
    test.get_operation(1).duration_us = 1200;
    test.assert_violations(&[]);
}

#[test]
fn stale_get_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.add_get(2).offset = 2;
    test.assert_violations(&[RealTimeOrder]);
    test.get_operation(3).offset = 3;
    test.assert_violations(&[WrongRead]);
}

#[test]
fn read_that_goes_back_before_an_earlier_read_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.get_operation(2).outcome = Outcome::Unknown;
    test.add_get(3);
    test.add_get(2).offset = 2;
    test.assert_violations(&[RealTimeOrder]);
}

#[test]
fn read_of_a_write_that_starts_later_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.get_operation(2).outcome = Outcome::Unknown;
    test.add_get(3).start_us = 2400;
    test.assert_violations(&[RealTimeOrder]);
}

#[test]
fn read_of_an_uncommitted_record_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.get_operation(2).outcome = Outcome::Unknown;
    let range = test.get_range(0..3);
    test.add_operation(OperationKind::Read, 0, Some(range));
    test.get_log().records.pop();
    test.assert_violations(&[WrongRead]);
    test.add_append(KEY).start_us = 3000;
    test.assert_violations(&[WrongRead]);
}

#[test]
fn refused_write_in_the_log_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.get_operation(1).outcome = Outcome::NotApplied;
    test.assert_violations(&[RefusedWriteApplied]);
}

#[test]
fn damaged_record_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.get_log().records[1].is_intact = false;
    test.assert_violations(&[DamagedRecord]);
}

#[test]
fn half_of_an_atomic_append_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.add_transfer(3);
    test.get_operation(3).outcome = Outcome::Unknown;
    test.get_log().records.pop();
    test.assert_violations(&[DamagedRecord]);
}

#[test]
fn append_with_a_failed_condition_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.add_transfer(2);
    test.assert_violations(&[WrongCondition]);
}

#[test]
fn conflict_without_an_earlier_change_is_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.add_conflict(3);
    test.assert_violations(&[WrongCondition]);
    test.add_append(KEY);
    test.assert_violations(&[RealTimeOrder]);
}

#[test]
fn subscription_with_a_gap_a_repeat_or_an_early_end_is_rejected() {
    for deliveries in [[0..1, 2..3], [0..2, 1..3], [0..1, 1..2]] {
        let mut test = TestHistory::with_three_appends();
        test.add_subscriber(&deliveries);
        test.assert_violations(&[BrokenSubscription]);
    }
}

#[test]
fn subscription_may_end_early_only_with_an_error_after_retention_trimmed_its_next_record() {
    let mut test = TestHistory::with_three_appends();
    test.add_subscriber(&[0..1, 1..1]);
    (test.history.settings.has_retention, test.get_log().start_offset) = (true, 2);
    test.assert_violations(&[BrokenSubscription]);
    test.history.streams[1].operations[1].outcome = Outcome::NotApplied;
    test.assert_violations(&[BrokenSubscription]);
    test.history.streams[1].error_counts.insert("OffsetOutOfRange NotApplied".into(), 1);
    test.assert_violations(&[]);
    test.get_log().start_offset = 1;
    test.assert_violations(&[BrokenSubscription]);
}

#[test]
fn single_copy_acknowledgement_is_rejected_with_min_copies_2() {
    let mut test = TestHistory::with_three_appends();
    test.get_operation(1).outcome = Outcome::SucceededSingleCopy;
    test.assert_violations(&[]);
    test.history.workload.load.min_copies = 2;
    test.assert_violations(&[TooFewCopies]);
}

#[test]
fn different_copies_are_rejected() {
    let mut test = TestHistory::with_three_appends();
    test.get_log().copies[1].digest = 1;
    test.assert_violations(&[CopiesDiffer]);
}

#[test]
fn unreadable_copy_is_rejected_but_not_taken_for_lost_writes() {
    let mut test = TestHistory::with_three_appends();
    test.get_log().copies[1].error = Some("the node has no replica".into());
    test.get_log().records.clear();
    assert_eq!(test.assert_violations(&[CopiesDiffer]).unverified_records, 3);
}

#[test]
fn acknowledgement_under_isolation_is_rejected_after_the_contact_grace() {
    let mut test = TestHistory::with_three_appends();
    test.get_operation(2).outcome = Outcome::SucceededSingleCopy;
    test.add_fault("cut --from rack-a --to rack-b", 2400..9000);
    test.add_fault("kill --target witness:0", 0..9000);
    test.assert_violations(&[]);
    test.add_fault("cut --from node:0 --to witness --one-way", 2400..9000);
    test.assert_violations(&[IsolatedAcknowledgement]);
    test.history.settings.relay_count = 1;
    test.assert_violations(&[IsolatedAcknowledgement]);
    test.history.faults.pop();
    test.add_fault("cut --from node:0 --to store", 2400..9000);
    test.assert_violations(&[]);
    test.add_fault("cut --from relays --to store", 2400..9000);
    test.assert_violations(&[IsolatedAcknowledgement]);
    test.history.settings.contact_grace_us = 700;
    test.assert_violations(&[]);
}

#[test]
fn acknowledgement_without_the_stated_flushes_is_rejected() {
    for arguments in
        ["pause --target node:1", "slow_disk --target node:0 --delay-ms 1", "slow_disk --target node:1 --delay-ms 1"]
    {
        let mut test = TestHistory::with_three_appends();
        test.add_fault(arguments, 2400..9000);
        test.assert_violations(&[NotDurable]);
    }
}

#[test]
fn loss_is_not_accepted_if_the_survivor_had_time_to_write_its_record() {
    let check_rollback = |rollback_us: u64, other_fault: Option<&str>, expected_kinds: &[ViolationKind]| {
        let mut test = TestHistory::with_three_appends();
        test.history.settings.record_period_us = Some(1_000_000);
        test.get_operation(2).outcome = Outcome::SucceededSingleCopy;
        test.get_log().records.pop();
        test.add_fault("rollback --target node:0 --age-s 1 --reboot", rollback_us..rollback_us + 1000).copy_us =
            Some(2800);
        if let Some(arguments) = other_fault {
            test.add_fault(arguments, 2_000_000..3_000_000);
        }
        test.assert_violations(expected_kinds);
    };
    check_rollback(1_000_000, None, &[]);
    check_rollback(5_000_000, None, &[LostWrite]);
    check_rollback(5_000_000, Some("kill --target node:1"), &[LostWrite]);
    check_rollback(5_000_000, Some("cut --from node:0 --to witness"), &[]);
    check_rollback(8_000_000, Some("cut --from node:0 --to witness"), &[LostWrite]);
}

#[test]
fn loss_is_accepted_only_for_a_single_copy_write_on_a_rebooted_old_disk() {
    let build_history = |arguments: &str, outcome, copy_us| {
        let mut test = TestHistory::with_three_appends();
        test.get_operation(2).outcome = outcome;
        test.get_log().records.pop();
        test.add_fault(arguments, 5000..6000).copy_us = Some(copy_us);
        test
    };
    let arguments = "rollback --target node:0 --age-s 1 --reboot";
    let single_copy = Outcome::SucceededSingleCopy;
    assert_eq!(build_history(arguments, single_copy, 2800).assert_violations(&[]).accepted_lost_records, 1);
    build_history(arguments, Outcome::Succeeded, 2800).assert_violations(&[LostWrite]);
    build_history(arguments, single_copy, 4000).assert_violations(&[LostWrite]);
    build_history(&arguments.replace("--reboot", ""), single_copy, 2800).assert_violations(&[LostWrite]);
    build_history(&arguments.replace("node:0", "node:1"), single_copy, 2800).assert_violations(&[LostWrite]);
}

#[test]
fn unavailable_group_is_accepted_only_if_the_storage_that_it_needs_was_destroyed() {
    let cases: [(&[&str], Option<u32>, bool); 5] = [
        (&["wipe --target node:0"], Some(0), true),
        (&["wipe --target node:1"], Some(0), false),
        (&["kill --target nodes --reboot"], Some(0), false),
        (&["wipe --target node:0"], None, false),
        (&["wipe --target node:0", "kill --target node:1 --reboot"], None, true),
    ];
    for (faults, survivor_node_id, is_accepted) in cases {
        let mut test = TestHistory::with_three_appends();
        test.get_log().unpaired = Some(UnpairedGroup { survivor_node_id, ..UnpairedGroup::default() });
        faults.iter().for_each(|arguments| _ = test.add_fault(arguments, 5000..6000));
        test.assert_violations(if is_accepted { &[] } else { &[NotRestored] });
        let unpaired = test.get_log().unpaired.clone();
        test.get_log().unpaired.iter_mut().for_each(|unpaired| unpaired.has_electable_replica = true);
        test.assert_violations(&[NotRestored]);
        test.get_log().unpaired = unpaired;
        test.history.faults.iter_mut().for_each(|record| record.restored_us = Some(7000));
        test.assert_violations(&[NotRestored]);
    }
}

#[test]
fn clock_error_hides_a_stale_read_only_between_machines_and_within_its_bound() {
    let check_stale_read = |read_machine, clock_error_us, expected_kinds: &[ViolationKind]| {
        let mut test = TestHistory::with_three_appends();
        test.add_get(2).offset = 2;
        let operations = test.history.streams[0].operations.split_off(3);
        test.history.streams.push(Stream {
            id: 1,
            machine: read_machine,
            clock_error_us,
            operations,
            ..Stream::default()
        });
        test.assert_violations(expected_kinds);
    };
    check_stale_read(1, 600, &[]);
    check_stale_read(1, 400, &[RealTimeOrder]);
    check_stale_read(0, 600, &[RealTimeOrder]);
}

#[test]
fn history_without_a_success_is_rejected() {
    TestHistory::new().assert_violations(&[InvalidHistory]);
}

#[test]
fn history_file_round_trips_and_damage_is_reported() {
    let mut test = TestHistory::with_three_appends();
    test.add_transfer(3);
    test.add_fault("cut --from rack-a --to random:2 --flap-ms 5", 0..1);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    test.history.write_file(&path).unwrap();
    assert_eq!(History::read_file(&path).unwrap(), test.history);
    let bytes = std::fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 0x80;
        for contents in [&damaged_bytes[..], &bytes[..index]] {
            std::fs::write(&path, contents).unwrap();
            assert!(History::read_file(&path).is_err(), "byte {index}");
        }
    }
}
