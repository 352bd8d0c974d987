//! The deadlines of holds across a failover from node 0 to node 1, whose clock can be behind.

use super::{HistoryIndex, ViolationKind, transfers::check_transfers};
use crate::{history::*, records::RecordId, workload::Workload};

const TIMEOUT_MS: u64 = 5000;
const FAILOVER_MS: u64 = 2000;

/// One group. Times are those of the clients and of node 0, and each call takes 2 ms.
struct TestLedger {
    history: History,
    clock_lag_ms: u64,
}

impl TestLedger {
    /// Returns a ledger with a hold from 1,000 ms, and a call of node 0 just before the failover.
    fn open_first_hold(clock_lag_ms: u64) -> (Self, HoldSummary) {
        let history = History {
            workload: Workload::parse_toml(include_str!("../../../../workloads/demo.toml")).unwrap(),
            settings: ClusterSettings::default(),
            faults: Vec::new(),
            streams: vec![Stream::default()],
            groups: vec![GroupLog { node_ids: vec![0, 1], ..GroupLog::default() }],
            snapshots: Vec::new(),
        };
        let mut ledger = Self { history, clock_lag_ms };
        let hold = ledger.open_hold(1000, 1000 + TIMEOUT_MS);
        ledger.add_call(FAILOVER_MS - 1);
        (ledger, hold)
    }

    fn add_record(&mut self, time_ms: u64, event: LedgerEvent) {
        let ledger = &mut self.history.groups[0].ledger;
        let clock_ms = if time_ms < FAILOVER_MS { time_ms } else { time_ms - self.clock_lag_ms };
        let timestamp_ms = ledger.last().map_or(0, |last| last.timestamp_ms).max(clock_ms);
        ledger.push(LedgerRecord {
            offset: ledger.len() as u64,
            timestamp_ms,
            logical_time: 0,
            ends_append: true,
            event,
        });
    }

    fn add_call(&mut self, time_ms: u64) -> RecordId {
        let operations = &mut self.history.streams[0].operations;
        let id = RecordId::new(0, operations.len(), 0);
        operations.push(Operation {
            outcome: Outcome::Succeeded,
            start_us: (time_ms - 1) * 1000,
            duration_us: 2000,
            node_id: u16::from(time_ms >= FAILOVER_MS),
            ..Operation::default()
        });
        self.add_record(time_ms, LedgerEvent::Receipt(id));
        id
    }

    fn open_hold(&mut self, time_ms: u64, deadline_ms: u64) -> HoldSummary {
        let hold = HoldSummary { id: self.add_call(time_ms), account: 0, amount: 1, deadline_ms };
        self.add_record(time_ms, LedgerEvent::Opened(hold));
        hold
    }

    /// Asserts that the violations of holds, other than an open one at the end, have `expected_texts`.
    #[track_caller]
    fn assert_violations(mut self, expected_texts: &[&str]) {
        self.add_call(10_000);
        let mut violations = check_transfers(&HistoryIndex::build_index(&self.history), 0, &[]);
        violations.retain(|(kind, text)| *kind == ViolationKind::WrongHold && !text.ends_with("never expired"));
        let has_texts = violations.iter().zip(expected_texts).all(|((_, text), expected)| text.contains(expected));
        assert!(violations.len() == expected_texts.len() && has_texts, "{violations:?}");
    }
}

#[test]
fn deadline_may_move_back_only_by_the_measured_offset_of_two_clocks() {
    for (clock_lag_ms, steps_ms, is_valid) in
        [(100, &[100][..], true), (0, &[1], false), (0, &[88], false), (100, &[130], false), (100, &[100, 100], false)]
    {
        let (mut ledger, mut hold) = TestLedger::open_first_hold(clock_lag_ms);
        for step_ms in steps_ms {
            hold.deadline_ms -= step_ms;
            ledger.add_record(FAILOVER_MS, LedgerEvent::Opened(hold));
        }
        ledger.assert_violations(if is_valid { &[] } else { &["replaces an open hold"] });
    }
}

#[test]
fn timestamp_may_be_ahead_of_a_new_hold_only_just_after_a_failover_to_a_slower_clock() {
    for (clock_lag_ms, time_ms, is_valid) in
        [(100, FAILOVER_MS + 10, true), (0, FAILOVER_MS + 10, false), (100, 3000, false)]
    {
        let (mut ledger, _) = TestLedger::open_first_hold(clock_lag_ms);
        ledger.add_call(FAILOVER_MS + 8);
        ledger.open_hold(time_ms, time_ms - clock_lag_ms + TIMEOUT_MS - u64::from(!is_valid));
        ledger.assert_violations(if is_valid { &[] } else { &["has a wrong deadline"] });
    }
}

#[test]
fn expiry_is_compared_with_the_clocks_of_the_clients() {
    for (expiry_ms, is_valid) in [(1000 + TIMEOUT_MS, true), (1000 + TIMEOUT_MS - 88, false)] {
        let (mut ledger, hold) = TestLedger::open_first_hold(0);
        ledger.add_record(expiry_ms, LedgerEvent::Expired(hold));
        // The leader's clock is ahead, so the timestamp looks right.
        ledger.history.groups[0].ledger.last_mut().unwrap().timestamp_ms = hold.deadline_ms;
        ledger.add_call(expiry_ms + 10);
        ledger.assert_violations(if is_valid { &[] } else { &["precedes its timeout"] });
    }
}
