//! Finds, for each credit to another group, the record that has applied it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;

use super::{CreditSummary, GroupLog, LedgerEvent, LedgerRecord};

pub struct CreditMatches<'a> {
    groups: &'a [GroupLog],
    /// For each outbox record in each ledger, the index in its destination's ledger of the first record that applies it.
    destination_indexes: Vec<Vec<AtomicU32>>,
}

impl<'a> CreditMatches<'a> {
    pub fn new(groups: &'a [GroupLog]) -> Self {
        let create_indexes = |log: &GroupLog| log.ledger.iter().map(|_| AtomicU32::new(u32::MAX)).collect();
        let matches = Self { groups, destination_indexes: groups.par_iter().map(create_indexes).collect() };
        groups.par_iter().enumerate().for_each(|(group, log)| {
            log.ledger.par_iter().enumerate().for_each(|(index, record)| {
                if let Some((source_group, source_index)) = matches.find_debit(group as u32, record) {
                    matches.destination_indexes[source_group as usize][source_index].fetch_min(index as u32, Relaxed);
                }
            });
        });
        matches
    }

    /// Returns the group and the index of the outbox record that `record` of `group` names, if both describe one credit.
    fn find_debit(&self, group: u32, record: &LedgerRecord) -> Option<(u32, usize)> {
        let LedgerEvent::Change { account, delta, source: Some((source_group, sequence)), .. } = record.event else {
            return None;
        };
        let ledger = &self.groups.get(source_group as usize).filter(|_| source_group != group)?.ledger;
        let index = ledger.binary_search_by_key(&sequence, |record| record.offset).ok()?;
        (ledger[index].event == LedgerEvent::Outbox(CreditSummary { group, account, amount: delta as u64 }))
            .then_some((source_group, index))
    }

    /// Returns the first record that applies the outbox record at `index` in the ledger of `group`.
    pub fn find_credit(&self, group: u32, index: usize) -> Option<&'a LedgerRecord> {
        let LedgerEvent::Outbox(credit) = self.groups[group as usize].ledger[index].event else { return None };
        let destination_index = self.destination_indexes[group as usize][index].load(Relaxed);
        self.groups.get(credit.group as usize)?.ledger.get(destination_index as usize)
    }

    /// Returns whether `record` of `group` is the first to apply a debited credit.
    pub fn is_first_application(&self, group: u32, record: &LedgerRecord) -> bool {
        let first_record =
            self.find_debit(group, record).and_then(|(source_group, index)| self.find_credit(source_group, index));
        first_record.is_some_and(|first_record| first_record.offset == record.offset)
    }
}
