//! The positions of consumers, and the replies to the calls for cursors.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyList;
use twinlog_client as api;

use crate::pickling::define_reply_class;

/// A group, its next offset and the generation.
pub type Position = (u32, u64, u64);

pub fn convert_positions(positions: Vec<Position>) -> Vec<api::GroupPosition> {
    positions.into_iter().map(|(group, offset, generation)| api::GroupPosition { group, offset, generation }).collect()
}

define_reply_class!(Cursor { name: String, offset: u64, generation: u64, holding: bool, lag_ms: u64 });

define_reply_class!(CommitCursorReply { group: u32, generation: u64, offset: u64, start_offset: u64 });

define_reply_class!(ListCursorsReply { group: u32, generation: u64, cursors: Py<PyList>, start_offset: u64, end_offset: u64 });

pub fn convert_commit(python: Python<'_>, reply: api::CommitCursorReply) -> PyResult<Py<PyAny>> {
    let api::ReplyHeader { group, generation, .. } = reply.header.unwrap_or_default();
    CommitCursorReply { group, generation, offset: reply.offset, start_offset: reply.start_offset }.into_py_any(python)
}

pub fn convert_cursor_list(python: Python<'_>, reply: api::ListCursorsReply) -> PyResult<Py<PyAny>> {
    let api::ListCursorsReply { header, cursors, start_offset, end_offset, .. } = reply;
    let api::ReplyHeader { group, generation, .. } = header.unwrap_or_default();
    let convert_cursor = |api::Cursor { name, offset, generation, holding, lag_ms }| Cursor {
        name,
        offset,
        generation,
        holding,
        lag_ms,
    };
    let cursors = PyList::new(python, cursors.into_iter().map(convert_cursor))?.unbind();
    ListCursorsReply { group, generation, cursors, start_offset, end_offset }.into_py_any(python)
}
