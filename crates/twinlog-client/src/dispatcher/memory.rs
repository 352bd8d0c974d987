//! Keeps half of `max_pending_bytes` for the calls that can end soon.
//!
//! A hung node would otherwise fail the calls to all groups: those to its groups, and the transfers that wait for a credit
//! there, would fill the limit.

use super::Dispatcher;
use crate::{Error, ErrorCode};

/// A group is stalled once it has had no answer for a call's timeout divided by this.
const STALL_TIMEOUT_DIVISOR: u64 = 5;

pub struct CallMemory {
    /// The sum of `reserved_bytes` of the calls without a result.
    pub pending_bytes: usize,
    max_pending_bytes: usize,
    /// When any group last had an answer.
    pub progress_time_ms: Option<u64>,
}

impl CallMemory {
    pub fn new(max_pending_bytes: u32) -> Self {
        Self { pending_bytes: 0, max_pending_bytes: max_pending_bytes as usize, progress_time_ms: None }
    }

    pub fn is_short(&self) -> bool {
        self.pending_bytes > self.max_pending_bytes / 2
    }
}

impl Dispatcher {
    /// Refuses a new call to a stalled group if memory is short, unless no other group could use that either.
    pub(super) fn check_stalled_call_limit(&self, group: u32, timeout_ms: u64) -> Result<(), Error> {
        let CallMemory { pending_bytes, max_pending_bytes, progress_time_ms } = self.memory;
        if self.memory.is_short()
            && progress_time_ms.is_some_and(|time_ms| self.now_ms <= time_ms + self.hedge_delay_ms)
            && let Some(stall_ms) = self.groups[group as usize].get_stall_duration_ms(self.now_ms)
            && stall_ms > timeout_ms / STALL_TIMEOUT_DIVISOR
        {
            let message = format!(
                "group {group} has answered no call for {stall_ms} ms, and the client's pending calls hold \
                 {pending_bytes} bytes, over half of max_pending_bytes ({max_pending_bytes})"
            );
            return Err(Error::not_applied(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}
