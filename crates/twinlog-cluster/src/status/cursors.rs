//! Sums up the lag of named cursors over groups, for the status and the metrics.

use std::collections::BTreeMap;

use twinlog_proto::v1::{Cursor, ReplicaStatus};

/// The cursors of one name.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct CursorLag {
    pub name: String,
    /// True if it is a holding cursor in any group.
    pub is_holding: bool,
    pub group_count: usize,
    /// The groups in which a trim has dropped records that the cursor had not passed.
    pub trimmed_group_count: usize,
    /// The records that it has not passed, in all groups.
    pub lag_records: u64,
    /// The highest `lag_ms` of any group.
    pub lag_ms: u64,
}

/// Accumulates one [`CursorLag`] for each name.
#[derive(Default)]
pub struct CursorLags(BTreeMap<String, CursorLag>);

impl CursorLags {
    /// Adds the `cursors` of a group whose retained offsets go from `start_offset` to `end_offset`.
    pub fn add_group(&mut self, cursors: &[Cursor], start_offset: u64, end_offset: u64) {
        for cursor in cursors {
            let lag = self.0.entry(cursor.name.clone());
            let lag = lag.or_insert_with(|| CursorLag { name: cursor.name.clone(), ..CursorLag::default() });
            lag.is_holding |= cursor.holding;
            lag.group_count += 1;
            lag.trimmed_group_count += usize::from(cursor.offset < start_offset);
            lag.lag_records += end_offset.saturating_sub(cursor.offset);
            lag.lag_ms = lag.lag_ms.max(cursor.lag_ms);
        }
    }

    /// Adds the cursors that the leader of a group reports.
    pub fn add_leader(&mut self, leader: &ReplicaStatus) {
        self.add_group(&leader.cursors, leader.start_offset, leader.end_offset);
    }

    /// Returns the holding cursors and then the others, each in ascending order of name.
    pub fn into_sorted_list(self) -> Vec<CursorLag> {
        let mut lags: Vec<_> = self.0.into_values().collect();
        lags.sort_by_key(|lag| !lag.is_holding);
        lags
    }
}
