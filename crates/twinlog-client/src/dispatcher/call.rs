//! A call without a result, and what is known about its attempts.

use twinlog_proto::CursorHandshake;
use twinlog_proto::limits::MAX_CALL_TIMEOUT_MS;
use twinlog_proto::v1::Call;

use super::Callback;
use crate::{AppendRequest, CallResult, Error, ErrorCode, Outcome, Request};

/// A node gives up on a call up to this much earlier than the client, so that its error arrives in
/// time. That error can say "not applied" where a local timeout must say "unknown".
const REPLY_MARGIN_MS: u64 = 100;
const WAITING_FLAG: u64 = 1 << u8::BITS;
const CALL_ID_SHIFT: u32 = u8::BITS + 1;

/// Increases in submission order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The `id` on the wire: the call ID, [`WAITING_FLAG`], and the low 8 bits of the attempt count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttemptId(pub u64);

impl AttemptId {
    pub fn get_call_id(self) -> CallId {
        CallId(self.0 >> CALL_ID_SHIFT)
    }

    /// Returns false for a read that waits for records, which says nothing about the node's load.
    pub fn uses_window(self) -> bool {
        self.0 & WAITING_FLAG == 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    /// Sent to the leader of this group, with retries.
    Routed(u32),
    /// Sent once, to a node that the caller chose.
    Direct,
    /// The client's own read, which asks `node_id` whether it leads `group`.
    Probe { group: u32, node_id: u32 },
}

/// The attempt whose answer the call waits for.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub id: AttemptId,
    pub node_id: u32,
    /// The group's round when the attempt started.
    pub round: u32,
    /// The time at which the node gives up, if the attempt was sent with all of the call's remaining time.
    pub node_deadline_ms: Option<u64>,
    /// An earlier sequence has failed since, so this attempt will get `SEQUENCE_GAP`.
    pub follows_gap: bool,
}

pub struct PendingCall {
    pub kind: CallKind,
    message: Call,
    pub timeout_ms: u64,
    pub is_idle_timeout: bool,
    pub deadline_ms: u64,
    pub has_deadline_timer: bool,
    pub attempt: Option<Attempt>,
    attempt_count: u8,
    /// The attempts of a write that were sent and not answered with "not applied". While this is
    /// above 0, only a logged result may end the call with a known outcome (R16).
    unresolved_attempt_count: u32,
    /// The sequence from the client's own producer, if the call has one.
    pub assigned_sequence: Option<u64>,
    /// The caller accepts any generation, but the client's producer must name one. Each attempt has the newest that the
    /// client has seen. A forced recovery keeps or loses an append together with its sequence, so no log has it twice.
    pub has_assigned_generation: bool,
    /// An `INSUFFICIENT_COPIES` without `logged`. It may have used the sequence, so that later calls have applied.
    pub provisional_refusal: Option<Box<Error>>,
    pub cursor_handshake: Option<CursorHandshake>,
    /// That of the caller. An attempt can have 0 instead.
    pub credit_wait_ms: u32,
    pub reserved_bytes: u32,
    pub callback: Option<Callback>,
}

impl PendingCall {
    pub fn new(kind: CallKind, request: Request, now_ms: u64, timeout_ms: u64) -> Box<Self> {
        Box::new(Self {
            kind,
            credit_wait_ms: if let Request::Append(append) = &request { append.credit_wait_ms } else { 0 },
            message: Call { id: 0, timeout_ms: 0, request: Some(request) },
            timeout_ms,
            is_idle_timeout: false,
            // `now_ms` is rounded down, and a call must not expire early.
            deadline_ms: now_ms + timeout_ms + 1,
            has_deadline_timer: false,
            attempt: None,
            attempt_count: 0,
            unresolved_attempt_count: 0,
            assigned_sequence: None,
            has_assigned_generation: false,
            provisional_refusal: None,
            cursor_handshake: None,
            reserved_bytes: 0,
            callback: None,
        })
    }

    pub fn get_routed_group(&self) -> Option<u32> {
        match self.kind {
            CallKind::Routed(group) => Some(group),
            _ => None,
        }
    }

    pub fn is_append(&self) -> bool {
        matches!(self.message.request, Some(Request::Append(_)))
    }

    pub fn get_request_mut(&mut self) -> &mut Request {
        self.message.request.as_mut().expect("the constructor sets the request")
    }

    pub fn get_append_mut(&mut self) -> Option<&mut AppendRequest> {
        match self.get_request_mut() {
            Request::Append(append) => Some(append),
            _ => None,
        }
    }

    pub fn get_submission_time_ms(&self) -> u64 {
        self.deadline_ms - self.timeout_ms - 1
    }

    /// Returns the time since the submission, up to the timeout.
    pub fn get_age_ms(&self, now_ms: u64) -> u64 {
        (now_ms - self.get_submission_time_ms()).min(self.timeout_ms)
    }

    /// Returns how long the node may hold the call although it is healthy.
    pub fn get_wait_ms(&self) -> u64 {
        match &self.message.request {
            Some(Request::Read(read)) => read.wait_ms.into(),
            _ => 0,
        }
    }

    /// Returns true if an attempt may have been applied, or may be applied later.
    pub fn has_unknown_outcome(&self) -> bool {
        self.unresolved_attempt_count > 0
    }

    /// Returns false if another attempt could apply the request a second time.
    pub fn can_resend(&self) -> bool {
        let can_apply_twice =
            matches!(&self.message.request, Some(Request::Append(append)) if !append.is_deduplicated());
        !(can_apply_twice && self.has_unknown_outcome())
    }

    pub fn is_current_attempt(&self, attempt_id: AttemptId, node_id: u32) -> bool {
        self.attempt.is_some_and(|attempt| attempt.id == attempt_id && attempt.node_id == node_id)
    }

    pub fn start_attempt(&mut self, call_id: CallId, node_id: u32, round: u32) -> AttemptId {
        self.attempt_count = self.attempt_count.wrapping_add(1);
        let flag = if self.get_wait_ms() > 0 { WAITING_FLAG } else { 0 };
        let id = AttemptId(call_id.0 << CALL_ID_SHIFT | flag | u64::from(self.attempt_count));
        self.attempt = Some(Attempt { id, node_id, round, node_deadline_ms: None, follows_gap: false });
        id
    }

    /// Records that the attempt leaves the process, and returns its message.
    pub fn prepare_transmission(&mut self, attempt_id: AttemptId, now_ms: u64) -> &Call {
        let remaining_ms = self.deadline_ms.saturating_sub(now_ms);
        let timeout_ms = remaining_ms - (remaining_ms / 10).min(REPLY_MARGIN_MS);
        self.message.id = attempt_id.0;
        self.message.timeout_ms = timeout_ms.clamp(1, MAX_CALL_TIMEOUT_MS.into()) as u32;
        if let Some(attempt) = &mut self.attempt {
            attempt.node_deadline_ms = (timeout_ms <= MAX_CALL_TIMEOUT_MS.into()).then_some(now_ms + timeout_ms);
        }
        self.unresolved_attempt_count += u32::from(self.get_request_mut().is_write());
        &self.message
    }

    /// Records the error with which a node answered any one attempt.
    pub fn record_attempt_error(&mut self, error: &Error, is_current_attempt: bool) {
        // A leader calls an expired producer's request unknown because of earlier attempts. For its own
        // producer the client has counted those, unless a forwarding node has made some.
        let is_expiry_refusal = error.code() == ErrorCode::ProducerExpired
            && self.assigned_sequence.is_some()
            && is_current_attempt
            && self.get_request_mut().get_no_forward();
        if error.code() == ErrorCode::InsufficientCopies {
            self.provisional_refusal = Some(error.clone().into());
        }
        if error.is_not_applied() || is_expiry_refusal {
            self.unresolved_attempt_count = self.unresolved_attempt_count.saturating_sub(1);
        }
    }

    /// Returns whether `error` has issued or refused a `cursor_version`, so that the call must be sent again.
    pub fn adopt_cursor_version(&mut self, error: &Error) -> bool {
        let has_unknown_outcome = self.has_unknown_outcome();
        let state = self.cursor_handshake.as_mut().zip(self.message.request.as_mut());
        state.is_some_and(|(handshake, request)| handshake.adopt_version(request, error, has_unknown_outcome))
    }

    /// Makes the successful `result` of one attempt, which still counts as unresolved, describe all attempts.
    pub fn correct_result(&self, result: &mut CallResult) {
        if let Some(request) = &self.message.request {
            request.correct_deletion_result(result, self.unresolved_attempt_count > 1);
        }
    }

    /// Makes the outcome of `error` describe all attempts of the call.
    pub fn correct_outcome(&self, error: &mut Error) {
        // The ID of a mismatched request belongs to another one, so none of its attempts applies.
        let is_final =
            error.logged || error.code() == ErrorCode::IdempotencyMismatch || is_expiry_before_request(error);
        let is_unknown = self.has_unknown_outcome() && !is_final;
        error.set_outcome(if is_unknown { Outcome::Unknown } else { Outcome::NotApplied });
    }
}

/// Returns true if the producer has expired without logging a sequence above the request's `confirmed_sequence`.
pub fn is_expiry_before_request(error: &Error) -> bool {
    error.code() == ErrorCode::ProducerExpired && error.is_not_applied()
}
