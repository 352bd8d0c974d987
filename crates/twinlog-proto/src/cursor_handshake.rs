//! The sender's side of `cursor_version`, for clients and for nodes that forward a call.
//!
//! An attempt changes a cursor only with a version that the leader has issued during the call, and that no later change
//! has superseded. So an attempt that arrives after its call has ended undoes nothing.

use crate::v1::{Error, call::Request, call_reply::Result as CallResult};

/// The state of one call that commits or deletes a cursor.
#[derive(Clone, Copy, Debug)]
pub struct CursorHandshake {
    /// The generation and the term of the leader that has issued the request's version.
    issuer: Option<(u64, u64)>,
}

impl Request {
    /// Returns the `cursor_version` of a request that changes a cursor.
    pub fn get_cursor_version_mut(&mut self) -> Option<&mut Option<u64>> {
        match self {
            Self::CommitCursor(request) => Some(&mut request.cursor_version),
            Self::DeleteCursor(request) => Some(&mut request.cursor_version),
            _ => None,
        }
    }

    /// Makes `deleted` describe all attempts. `has_unknown_outcome` says that another one may have applied.
    pub fn correct_deletion_result(&self, result: &mut CallResult, has_unknown_outcome: bool) {
        if let (Self::DeleteCursor(request), CallResult::DeleteCursor(reply)) = (self, result) {
            // A deletion gets a version only while the cursor exists.
            reply.deleted |= has_unknown_outcome && request.cursor_version.is_some_and(|version| version > 0);
        }
    }
}

impl CursorHandshake {
    /// Prepares the first attempt, if `request` changes a cursor and has no version yet.
    pub fn start(request: &mut Request) -> Option<Self> {
        let version = request.get_cursor_version_mut().filter(|version| version.is_none())?;
        *version = Some(0);
        Some(Self { issuer: None })
    }

    /// Returns whether `error` has issued a version. `request` is then ready for its next attempt.
    ///
    /// `has_unknown_outcome` says that an earlier attempt may have applied. If another call has changed the cursor
    /// since, a further attempt could apply this one twice, so `error` ends it.
    pub fn adopt_version(&mut self, request: &mut Request, error: &Error, has_unknown_outcome: bool) -> bool {
        let issuer = error.header.map(|header| (header.generation, header.term));
        let Some(version) = request.get_cursor_version_mut() else { return false };
        if error.cursor_version == 0 || (has_unknown_outcome && self.issuer == issuer) {
            return false;
        }
        (*version, self.issuer) = (Some(error.cursor_version), issuer);
        true
    }
}
