//! Decides whether a later call has superseded the `cursor_version` of an attempt.
//!
//! The versions exist only in the leader's memory. Each term has its own range, so a new leader accepts no earlier one.

use std::collections::BTreeMap;

use twinlog_proto::limits::{MAX_HOLDING_CURSORS, MAX_PLAIN_CURSORS};
use twinlog_proto::v1::ReplyHeader;

/// Deleted names count too. Beyond this, the leader forgets all names and refuses the versions that it has issued.
const MAX_NAME_COUNT: usize = 2 * (MAX_PLAIN_CURSORS + MAX_HOLDING_CURSORS);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CursorChange {
    /// A commit that only moves the cursor forward. The order of two of these does not matter.
    Advance,
    /// A rewind, a deletion, or a change between plain and holding.
    Reset,
}

/// The versions that the last calls for one name have produced.
#[derive(Clone, Copy, Default)]
struct NameVersions {
    last_change: u64,
    last_reset: u64,
}

#[derive(Default)]
pub(crate) struct CursorVersions {
    /// The first version of the term.
    base_version: u64,
    min_version: u64,
    current_version: u64,
    names: BTreeMap<Box<str>, NameVersions>,
    /// The next offset of the group, and the number of cursors that were created or rewound at it.
    restarts: (u64, u32),
}

impl CursorVersions {
    /// Returns the current version as the error, if `version` is not of this term or precedes a conflicting change.
    pub(super) fn check_version(
        &mut self,
        header: ReplyHeader,
        name: &str,
        change: CursorChange,
        version: u64,
    ) -> Result<(), u64> {
        self.enter_term(header);
        let NameVersions { last_change, last_reset } = self.names.get(name).copied().unwrap_or_default();
        let conflict_version = if change == CursorChange::Reset { last_change } else { last_reset };
        let is_valid = (self.min_version.max(conflict_version)..=self.current_version).contains(&version);
        if is_valid { Ok(()) } else { Err(self.current_version) }
    }

    /// Records an accepted call. One that leaves the cursor as it is supersedes earlier attempts too.
    pub(super) fn record_change(&mut self, header: ReplyHeader, name: &str, change: CursorChange) {
        self.enter_term(header);
        if self.names.len() >= MAX_NAME_COUNT {
            (self.min_version, self.names) = (self.current_version, BTreeMap::new());
        }
        self.current_version += 1;
        let versions = self.names.entry(name.into()).or_default();
        versions.last_change = self.current_version;
        if change == CursorChange::Reset {
            versions.last_reset = self.current_version;
        }
    }

    /// Counts the creation or the rewind of a cursor, and returns the number of those in this term since the last record.
    pub(super) fn count_restart(&mut self, header: ReplyHeader, next_offset: u64) -> u32 {
        self.enter_term(header);
        let (offset, count) = self.restarts;
        self.restarts = (next_offset, if offset == next_offset { count.saturating_add(1) } else { 1 });
        self.restarts.1
    }

    fn enter_term(&mut self, header: ReplyHeader) {
        let base_version = (header.generation % 128) << 56 | (header.term % (1 << 24)) << 32 | 1;
        if base_version != self.base_version {
            *self = Self { base_version, min_version: base_version, current_version: base_version, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::CursorChange::{Advance, Reset};
    use super::*;

    fn create_header(term: u64) -> ReplyHeader {
        ReplyHeader { generation: 1, term, ..Default::default() }
    }

    #[test]
    fn only_advances_and_changes_of_other_names_keep_a_version_valid() {
        for (late_change, name, change, is_valid) in [
            (Advance, "a", Advance, true),
            (Advance, "a", Reset, false),
            (Reset, "a", Advance, false),
            (Reset, "a", Reset, false),
            (Reset, "b", Reset, true),
        ] {
            let (mut versions, header) = (CursorVersions::default(), create_header(1));
            let version = versions.check_version(header, "a", late_change, 0).unwrap_err();
            versions.record_change(header, name, change);
            assert_eq!(versions.check_version(header, "a", late_change, version).is_ok(), is_valid);
        }
    }

    #[test]
    fn version_stays_invalid_in_a_new_term_and_after_its_name_is_forgotten() {
        let (mut versions, header) = (CursorVersions::default(), create_header(1));
        let version = versions.check_version(header, "0", Advance, 0).unwrap_err();
        (0..2 * MAX_NAME_COUNT).for_each(|index| versions.record_change(header, &index.to_string(), Reset));
        assert!(versions.names.len() <= MAX_NAME_COUNT);
        let version = versions.check_version(header, "0", Advance, version).unwrap_err();
        assert!(versions.check_version(create_header(2), "0", Advance, version).is_err());
    }
}
