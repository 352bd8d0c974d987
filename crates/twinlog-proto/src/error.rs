//! The constructors and the text of an [`Error`].

use std::fmt;

use crate::v1::{Error, ErrorCode, Outcome, ReplyHeader};

impl Error {
    /// Creates an error for an attempt that changed nothing and never will.
    pub fn not_applied(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code: code.into(), outcome: Outcome::NotApplied.into(), message: message.into(), ..Self::default() }
    }

    /// Creates an error for an attempt that may have been applied, or may be applied later.
    pub fn outcome_unknown(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { outcome: Outcome::Unknown.into(), ..Self::not_applied(code, message) }
    }

    /// Creates the refusal of a malformed request.
    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::not_applied(ErrorCode::InvalidArgument, message)
    }

    /// Sets the header of the replica that answered.
    pub fn with_header(self, header: ReplyHeader) -> Self {
        Self { header: Some(header), ..self }
    }

    /// Sets the node that probably leads the group.
    pub fn with_leader_hint(self, leader_node_id: Option<u32>) -> Self {
        Self { leader_node_id, ..self }
    }

    /// Returns true if the request changed nothing, and false if its outcome is unknown.
    pub fn is_not_applied(&self) -> bool {
        self.outcome() == Outcome::NotApplied
    }

    /// Returns true if every repeat of the request gets this refusal, at least until a forced recovery.
    pub fn is_logged_in_generation(&self) -> bool {
        self.logged || self.logged_on_one_copy
    }
}

impl ErrorCode {
    /// Returns the name without its prefix, such as `NOT_LEADER`.
    pub fn get_short_name(self) -> &'static str {
        self.as_str_name().trim_start_matches("ERROR_CODE_")
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let outcome = if self.is_not_applied() { "not applied" } else { "outcome unknown" };
        write!(formatter, "{outcome}: {} ({})", self.message, self.code().get_short_name())
    }
}

impl std::error::Error for Error {}
