//! The model of a group's named cursors, and the checks of the replies about them.

use std::collections::BTreeMap;

use twinlog_proto::v1::{ErrorCode, call::Request, call_reply::Result as CallResult};
use twinlog_state_machine::Cursor;

type CursorTable = BTreeMap<String, Cursor>;

/// Every state that the cursors of a group have had, in order.
pub(crate) struct CursorHistory(Vec<CursorTable>);

impl Default for CursorHistory {
    fn default() -> Self {
        Self(vec![CursorTable::new()])
    }
}

impl CursorHistory {
    /// Returns the number of committed changes.
    pub fn get_version(&self) -> usize {
        self.0.len() - 1
    }

    pub fn apply_change(&mut self, name: &str, cursor: Option<Cursor>) {
        let mut table = self.0[self.get_version()].clone();
        table.remove(name);
        table.extend(cursor.map(|cursor| (name.to_owned(), cursor)));
        self.0.push(table);
    }

    /// Returns the offset that retention must not pass now.
    pub fn get_held_offset(&self) -> u64 {
        let holding_cursors = self.0[self.get_version()].values().filter(|cursor| cursor.is_holding);
        holding_cursors.map(|cursor| cursor.offset).min().unwrap_or(u64::MAX)
    }

    /// Returns whether a state from `min_version` on explains `result`, as far as that depends on cursors.
    pub fn justifies_result(&self, min_version: usize, request: &Request, result: &CallResult) -> bool {
        self.0[min_version..].iter().any(|table| matches_result(table, request, result))
    }
}

fn has_hold_below(table: &CursorTable, offset: u64) -> bool {
    table.values().any(|cursor| cursor.is_holding && cursor.offset < offset)
}

fn matches_result(table: &CursorTable, request: &Request, result: &CallResult) -> bool {
    let is_holding = |name: &str| table.get(name).is_some_and(|cursor| cursor.is_holding);
    match (request, result) {
        (Request::CommitCursor(request), CallResult::CommitCursor(reply)) => {
            let expected = Cursor { offset: reply.offset, generation: request.generation, is_holding: request.holding };
            let is_offset_valid = reply.offset == request.offset || (reply.offset > request.offset && !request.rewind);
            is_offset_valid && table.get(&request.name) == Some(&expected)
        }
        (Request::DeleteCursor(request), CallResult::DeleteCursor(_)) => !table.contains_key(&request.name),
        (Request::ListCursors(request), CallResult::ListCursors(reply)) => {
            let selected = table.iter().filter(|(name, _)| request.name.is_empty() || request.name == **name);
            let expected = selected.map(|(name, cursor)| (name, cursor.offset, cursor.generation, cursor.is_holding));
            expected
                .eq(reply.cursors.iter().map(|cursor| (&cursor.name, cursor.offset, cursor.generation, cursor.holding)))
        }
        (_, CallResult::Error(error)) => match (error.code(), request) {
            (ErrorCode::HeldByCursor, Request::Trim(trim)) => !trim.force && has_hold_below(table, trim.before_offset),
            (ErrorCode::PermissionDenied, Request::CommitCursor(commit)) => !commit.holding && is_holding(&commit.name),
            (ErrorCode::PermissionDenied, Request::DeleteCursor(deletion)) => {
                !deletion.holding && is_holding(&deletion.name)
            }
            _ => true,
        },
        _ => true,
    }
}
