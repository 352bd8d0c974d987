//! Compares what a consumer delivers with the committed logs.

use twinlog_consensus::Generation;
use twinlog_proto::v1::{Error, ErrorCode, GroupPosition, ReadReply};

use super::{Checker, reply::count_copies};
use crate::{
    Violation,
    violation::{require, violation},
};

impl Checker {
    pub fn check_consumed_page(&self, page: &ReadReply, needs_two_copies: bool) -> Result<(), Violation> {
        let position = page.get_next_position();
        let group = &self.groups[position.group as usize];
        let history = group.histories.get(&Generation(position.generation));
        let history = history.ok_or_else(|| violation!(Linearizability, "{position:?} has no committed generation"))?;
        let is_committed = position
            .offset
            .checked_sub(page.records.len() as u64)
            .is_some_and(|offset| history.has_records_at(offset, &page.records));
        require!(
            is_committed,
            Linearizability,
            "the consumed records before {position:?} differ from the committed ones"
        );
        let Some(last) = page.records.last() else { return Ok(()) };
        require!(last.last_in_append, Linearizability, "a consumed page ends inside an append, at {position:?}");
        require!(
            !needs_two_copies || count_copies(group, history, last.offset) > 1,
            Durability,
            "the consumed record before {position:?} has one copy"
        );
        Ok(())
    }

    /// Checks the error that has ended a consumer. `position` is `None` before the group's first page.
    pub fn check_consumer_error(
        &self,
        group: u32,
        position: Option<&GroupPosition>,
        error: &Error,
    ) -> Result<(), Violation> {
        let group = &self.groups[group as usize];
        let generation = error.header.unwrap_or_default().generation;
        let is_justified = match error.code() {
            ErrorCode::GenerationMismatch => group.histories.len() > 1 || generation > 1,
            ErrorCode::OffsetOutOfRange => (group.histories.get(&Generation(generation)))
                .is_some_and(|history| position.map_or(0, |position| position.offset) < history.start_offset),
            code => code == ErrorCode::DataDamaged,
        };
        require!(is_justified, RequestOutcome, "a consumer at {position:?} ends with {error}");
        Ok(())
    }
}
