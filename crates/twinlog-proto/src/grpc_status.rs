//! The conversion of an [`Error`] to and from a gRPC status.

use prost::Message;
use tonic::{Code, Status, metadata::MetadataValue};

use crate::v1::{Error, ErrorCode};

/// The trailer in which a failed unary call carries its encoded [`Error`].
pub const ERROR_TRAILER: &str = "twinlog-error-bin";

impl ErrorCode {
    /// Returns the gRPC status code of a unary call that fails with this code.
    pub fn to_status_code(self) -> Code {
        match self {
            Self::Unspecified => Code::Unknown,
            Self::InvalidArgument => Code::InvalidArgument,
            Self::UnknownGroup => Code::NotFound,
            Self::PermissionDenied => Code::PermissionDenied,
            Self::NotLeader | Self::Unavailable | Self::InsufficientCopies | Self::ForwardingRefused => {
                Code::Unavailable
            }
            Self::Overloaded | Self::DiskFull | Self::OutboxFull | Self::TooManyUnconfirmed => Code::ResourceExhausted,
            Self::DeadlineExceeded => Code::DeadlineExceeded,
            Self::GenerationMismatch
            | Self::ConditionFailed
            | Self::Overdraft
            | Self::BalanceOverflow
            | Self::NotABalance
            | Self::HoldExists
            | Self::HoldNotOpen
            | Self::HoldExceeded
            | Self::AccountBlocked
            | Self::AccountNotFound
            | Self::AccountExists
            | Self::AccountNotEmpty
            | Self::RestoreInProgress
            | Self::HeldByCursor
            | Self::TooManyCursors
            | Self::ResultDiscarded
            | Self::IdempotencyMismatch
            | Self::UpgradeNotFinalized
            | Self::ProducerExpired => Code::FailedPrecondition,
            Self::SequenceGap => Code::Aborted,
            Self::OffsetOutOfRange => Code::OutOfRange,
            Self::DataDamaged => Code::DataLoss,
        }
    }
}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let mut status = Status::new(error.code().to_status_code(), error.to_string());
        status.metadata_mut().insert_bin(ERROR_TRAILER, MetadataValue::from_bytes(&error.encode_to_vec()));
        status
    }
}

/// A status without the trailer comes from the transport or a proxy, so its outcome is unknown.
impl From<Status> for Error {
    fn from(status: Status) -> Self {
        let trailer = status.metadata().get_bin(ERROR_TRAILER).and_then(|value| value.to_bytes().ok());
        trailer.and_then(|bytes| Error::decode(bytes).ok()).unwrap_or_else(|| {
            let code = match status.code() {
                Code::InvalidArgument | Code::OutOfRange => ErrorCode::InvalidArgument,
                Code::PermissionDenied | Code::Unauthenticated => ErrorCode::PermissionDenied,
                Code::ResourceExhausted => ErrorCode::Overloaded,
                Code::DeadlineExceeded => ErrorCode::DeadlineExceeded,
                _ => ErrorCode::Unavailable,
            };
            Error::outcome_unknown(code, describe_status(&status))
        })
    }
}

/// Returns the status message and its root cause, such as "Connection refused".
fn describe_status(status: &Status) -> String {
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    match causes.last().map(ToString::to_string) {
        Some(cause) if !status.message().contains(&cause) => format!("{}: {cause}", status.message()),
        _ => status.message().to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::v1::ReplyHeader;

    #[test]
    fn status_round_trip_preserves_every_field() {
        let error = Error { logged: true, failed_index: 3, ..Error::not_applied(ErrorCode::Overdraft, "record 3") }
            .with_leader_hint(Some(0))
            .with_header(ReplyHeader {
                group: 1,
                generation: 2,
                term: 3,
                subterm: 4,
                leader_node_id: 5,
                leader_time_us: 6,
            });
        let status = Status::from(error.clone());
        assert_eq!(status.code(), Code::FailedPrecondition);
        assert_eq!(status.message(), "not applied: record 3 (OVERDRAFT)");
        assert_eq!(Error::from(status), error);
    }

    #[test]
    fn status_without_trailer_has_unknown_outcome() {
        let error = Error::from(Status::unavailable("connection reset"));
        assert_eq!(error.to_string(), "outcome unknown: connection reset (UNAVAILABLE)");
    }
}
