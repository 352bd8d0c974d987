//! The predecessors in the copies of debits, which the source takes from acknowledgements or looks up (X20).

use super::*;

/// A channel whose ends both rely on a tail.
struct TestChannel {
    source: TestSource,
    log: TestLog,
    receiver: CreditReceiver,
}

impl TestChannel {
    fn new(format_version: StoredVersion) -> Self {
        let log = TestLog { format_version: Some(format_version), ..TestLog::default() };
        let receiver = CreditReceiver::new(&log.state, 1, MAX_TERM);
        Self { source: TestSource::with_leading_record(), log, receiver }
    }

    /// Delivers the credit of entry `index` `attempt_count` times, and applies the last acknowledgement.
    fn deliver_credit(&mut self, index: u64, attempt_count: usize, relies_on_tail: bool) {
        self.source.set_protected_index(index);
        let delivery = Delivery { relies_on_tail, ..self.source.create_delivery(DeliveryKind::Credits).unwrap() };
        let acknowledgements = (0..attempt_count).map(|_| self.log.apply_delivery(&mut self.receiver, &delivery));
        let acknowledgement = Acknowledgement { relies_on_tail, ..acknowledgements.last().unwrap() };
        let TestSource { sender, state } = &mut self.source;
        sender.end_delivery(7, DeliveryKind::Credits, DeliveryPriority::High);
        sender.handle_acknowledgement(state.get_ledger(), 7, &acknowledgement, |_, _| {});
    }

    fn needs_lookup(&mut self) -> bool {
        self.source.sender.request_copy_predecessors();
        self.source.sender.has_unknown_positions()
    }

    /// Logs a settlement, and returns the sequence of each copy with that of its predecessor.
    fn settle_credits(&mut self) -> Vec<(u64, u64)> {
        let TestSource { sender, state } = &mut self.source;
        let command = apply_transaction(state, 3, |transaction| sender.settle_credits(transaction));
        let find_copy = |record: Record| match SystemRecord::parse(&record.key, &record.value, record.is_tombstone) {
            Ok(SystemRecord::DebitCopy { position, predecessor, .. }) => {
                Some((position.sequence, predecessor.sequence))
            }
            _ => None,
        };
        crate::record::iterate_command_records(&command, 0).filter_map(find_copy).collect()
    }
}

#[test]
fn acknowledgement_of_new_credits_saves_the_lookup_of_the_source() {
    let mut channel = TestChannel::new(StoredVersion::V7);
    for (index, expected_copy) in [(1, (1, 0)), (2, (2, 1))] {
        channel.deliver_credit(index, 1, true);
        assert!(!channel.needs_lookup());
        assert_eq!(channel.settle_credits(), [expected_copy]);
    }
}

#[test]
fn source_looks_its_row_up_after_a_repeat_before_version_7_and_beside_an_unlogged_settlement() {
    for (format_version, attempt_count) in [(StoredVersion::V7, 2), (StoredVersion::V6, 1)] {
        let mut channel = TestChannel::new(format_version);
        channel.deliver_credit(1, attempt_count, true);
        assert!(channel.needs_lookup(), "{format_version:?}");
    }
    let mut channel = TestChannel::new(StoredVersion::V7);
    channel.deliver_credit(1, 1, false);
    channel.deliver_credit(2, 1, true);
    assert!(channel.needs_lookup());
}
