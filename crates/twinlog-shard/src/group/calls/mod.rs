//! Serves the calls of one group, which wait in its [`crate::calls::RequestQueues`].
//!
//! [`dispatch`] starts a call once a leader can serve it. A write is evaluated in [`decision`] and logged in [`append`],
//! and [`release`] sends its reply. [`read`] serves a read once the leadership is confirmed.

mod admission;
mod append;
mod cursor_versions;
mod cursors;
mod decision;
mod dispatch;
mod entry_pages;
mod errors;
mod history;
mod leader_state;
mod ledgers;
mod producer_memory;
mod read;
mod release;
mod restore;
mod scan;
mod transfer;

pub(super) use cursor_versions::CursorVersions;
