//! Changes a correct history of one transfer from group 1 to group 3, whose hold expires.

use crate::check::{Check, check_history};
use crate::history::{Event, History, Setup};
use crate::ledger_history::*;

struct Fixture {
    transfer: Transfer,
    /// At the logical time 10, with the credit in transit.
    snapshot: Snapshot,
    source_log: Vec<LedgerRecord>,
    destination_log: Vec<LedgerRecord>,
}

fn create_append(time: u64, changes: Vec<Change>) -> Vec<LedgerRecord> {
    let record_count = changes.len() as u64;
    let create_record = |(offset, change)| {
        let last_in_append = offset + 1 == record_count;
        LedgerRecord { offset, timestamp: time, logical_time: time, last_in_append, origin: None, change }
    };
    (0..).zip(changes).map(create_record).collect()
}

fn create_balance(key: &str, delta: i64, balance: i64) -> Change {
    Change::Balance { key: key.into(), delta, balance }
}

fn create_reply(generation: u64, copies: u32, state: CreditState) -> TransferReply {
    TransferReply::Committed { generation, copies, credit_states: vec![state] }
}

impl Fixture {
    fn new() -> Self {
        let credit = Credit { id: "t/0".into(), group: 3, key: "bob".into(), amount: 5 };
        let hold = Hold { id: "h".into(), key: "external".into(), amount: 2, deadline_ms: 20 };
        let debit = [
            Change::Request { id: "t".into() },
            create_balance("external", -7, -7),
            Change::OpenedHold(hold.clone()),
            Change::Outbox(credit.clone()),
        ];
        let expiry = vec![Change::ClosedHold { hold, has_expired: true }, create_balance("external", 2, -5)];
        let mut destination_log = create_append(11, vec![create_balance("bob", 5, 5)]);
        destination_log[0].origin = Some((1, credit.id.clone()));
        let [balances, holds, credits_in_transit] =
            [("1/external", -7), ("1/h", 2), ("t/0", 5)].map(|(key, amount)| [(key.into(), amount)].into());
        Self {
            transfer: Transfer {
                id: "t".into(),
                group: 1,
                credits: vec![credit],
                replies: vec![create_reply(2, 1, CreditState::Pending)],
            },
            snapshot: Snapshot { balances, holds, credits_in_transit },
            source_log: [create_append(10, debit.into()), create_append(20, expiry)].concat(),
            destination_log,
        }
    }

    fn lose_transfer(&mut self, reply: TransferReply) {
        (self.source_log, self.destination_log, self.snapshot) = Default::default();
        self.transfer.replies = vec![reply];
    }

    fn list_failed_checks(self) -> Vec<Check> {
        let events = [
            LedgerEvent::Transfer(self.transfer),
            LedgerEvent::Snapshot { logical_time: 10, contents: self.snapshot },
            LedgerEvent::FinalLog { group: 1, generation: 2, records: self.source_log },
            LedgerEvent::FinalLog { group: 3, generation: 2, records: self.destination_log },
        ];
        let history =
            History { setup: Setup::new("run".into(), true, Vec::new()), events: events.map(Event::Ledger).into() };
        check_history(&history).iter().map(|violation| violation.check).collect()
    }
}

#[test]
fn correct_history_passes_also_after_the_loss_of_a_debit_with_one_copy() {
    assert_eq!(Fixture::new().list_failed_checks(), []);
    let mut fixture = Fixture::new();
    fixture.lose_transfer(create_reply(1, 1, CreditState::Pending));
    assert_eq!(fixture.list_failed_checks(), []);
}

#[test]
fn hold_may_be_extended_only_by_the_time_without_records() {
    for (deadline_ms, expected_checks) in [(120, &[][..]), (121, &[Check::Holds])] {
        let (mut fixture, hold) =
            (Fixture::new(), Hold { id: "h".into(), key: "external".into(), amount: 2, deadline_ms });
        fixture.source_log.truncate(4);
        fixture.source_log.extend(create_append(110, vec![Change::OpenedHold(hold.clone())]));
        let expiry = vec![Change::ClosedHold { hold, has_expired: true }, create_balance("external", 2, -5)];
        fixture.source_log.extend(create_append(130, expiry));
        assert_eq!(fixture.list_failed_checks(), expected_checks);
    }
}

#[test]
fn each_change_of_the_ledger_fails_its_check() {
    type Edit = fn(&mut Fixture);
    let cases: [(Check, Edit); 16] = [
        (Check::Credits, |fixture| fixture.destination_log.clear()),
        (Check::Credits, |fixture| fixture.destination_log.push(fixture.destination_log[0].clone())),
        (Check::Credits, |fixture| fixture.source_log.clear()),
        (Check::Credits, |fixture| fixture.destination_log[0].change = create_balance("bob", 6, 6)),
        (Check::Credits, |fixture| fixture.transfer.replies = vec![create_reply(2, 2, CreditState::Rejected)]),
        (Check::Conservation, |fixture| fixture.source_log[5].change = create_balance("external", 1, -6)),
        (Check::Conservation, |fixture| fixture.source_log[5].change = create_balance("external", 2, 2)),
        (Check::Holds, |fixture| fixture.source_log.truncate(4)),
        (Check::Holds, |fixture| fixture.source_log[4].timestamp = 19),
        (Check::Holds, |fixture| fixture.source_log.extend_from_within(4..)),
        (Check::Snapshots, |fixture| fixture.snapshot.credits_in_transit.clear()),
        (Check::Snapshots, |fixture| fixture.destination_log[0].logical_time = 10),
        (Check::Durability, |fixture| fixture.lose_transfer(create_reply(2, 1, CreditState::Pending))),
        (Check::Durability, |fixture| fixture.lose_transfer(create_reply(1, 2, CreditState::Pending))),
        (Check::Durability, |fixture| fixture.lose_transfer(create_reply(1, 1, CreditState::Applied))),
        (Check::Durability, |fixture| {
            fixture.transfer.replies = vec![TransferReply::Declined { generation: 2, code: ErrorCode::Overdraft }]
        }),
    ];
    for (index, (expected_check, edit_fixture)) in cases.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        edit_fixture(&mut fixture);
        assert!(fixture.list_failed_checks().contains(&expected_check), "case {index}");
    }
}
