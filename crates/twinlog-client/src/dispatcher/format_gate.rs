//! Keeps an append with a field of format version 2 from a cluster at version 1.
//!
//! Such a cluster can have nodes of release 0.1, which ignore the field: a repeated idempotency key would append twice.
//! The client's metadata can be older than the end of the upgrade, so the append waits for one refresh before it is
//! refused. Later appends wait behind it, which keeps their order.

use std::time::Duration;

use twinlog_proto::format::FormatVersion;

use super::call::CallId;
use super::{Dispatcher, Submission, Timer, convert_to_ms};
use crate::{CallResult, Error, Request};

/// An append that waits for a refresh of the metadata.
pub(super) struct HeldCall {
    id: CallId,
    deadline_ms: u64,
    submission: Submission,
}

/// Identifies the calls that were held before a refresh of the metadata began.
#[derive(Clone, Copy)]
pub struct RefreshId(Option<CallId>);

impl Dispatcher {
    /// Like [`Self::submit`], for a driver that calls [`Self::begin_refresh`] and [`Self::finish_refresh`].
    pub fn submit_after_format_check(&mut self, submission: Submission) {
        let is_routed_append = submission.node_id.is_none() && matches!(submission.request, Request::Append(_));
        let must_wait =
            is_routed_append && (!self.held_calls.is_empty() || self.find_unsupported_field(&submission).is_some());
        if must_wait {
            let id = self.allocate_call_id();
            let deadline_ms = self.now_ms.saturating_add(convert_to_ms(submission.timeout));
            self.start_timer(deadline_ms, Timer::HeldCall(id));
            self.held_calls.push_back(HeldCall { id, deadline_ms, submission });
            self.effects.needs_metadata = true;
        } else {
            self.submit(submission);
        }
    }

    pub fn begin_refresh(&self) -> RefreshId {
        RefreshId(self.held_calls.back().map(|call| call.id))
    }

    /// Ends the wait of the calls of `refresh_id`, whether or not the refresh has succeeded.
    pub fn finish_refresh(&mut self, refresh_id: RefreshId) {
        while let Some(call) = self.held_calls.pop_front() {
            let unsupported_field = self.find_unsupported_field(&call.submission);
            if unsupported_field.is_some() && Some(call.id) > refresh_id.0 {
                self.held_calls.push_front(call);
                return;
            }
            self.timers.remove(&(call.deadline_ms, Timer::HeldCall(call.id)));
            if let Some(field) = unsupported_field {
                let error = Error::upgrade_not_finalized(field, FormatVersion::V2);
                self.effects.released_bytes += call.submission.reserved_bytes as usize;
                self.effects.completions.push((call.submission.callback, CallResult::Error(error)));
            } else {
                let timeout = Duration::from_millis(call.deadline_ms.saturating_sub(self.now_ms));
                self.submit(Submission { timeout, ..call.submission });
            }
        }
    }

    /// Ends the wait of the call `id`, and of those before it.
    pub(super) fn expire_held_call(&mut self, id: CallId) {
        self.finish_refresh(RefreshId(Some(id)));
    }

    fn find_unsupported_field(&self, submission: &Submission) -> Option<&'static str> {
        match &submission.request {
            Request::Append(append) if self.metadata.format_version == FormatVersion::V1.get_number() => {
                append.find_version_2_field()
            }
            _ => None,
        }
    }
}
