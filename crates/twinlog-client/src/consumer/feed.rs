//! A consumer's `Fetch` session at one node.

use std::collections::BTreeSet;
use std::time::Duration;

use twinlog_core::Backoff;
use twinlog_proto::limits::MAX_FETCH_WATCHES;
use twinlog_proto::v1::{FetchRequest, GroupPosition};

/// How long a poll waits for a record.
const POLL_WAIT_MS: u32 = 200;
/// After this time the groups of a silent node look for another leader. It grows so that a slow link makes progress.
const FETCH_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(700), Duration::from_secs(10));
const REOPEN_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(2));

/// Identifies a call of a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FetchId {
    pub(super) node_id: u32,
    pub(super) session_id: u64,
    pub(super) is_poll: bool,
}

/// It has at most one poll and one other call in flight. Any failure ends the session.
#[derive(Default)]
pub(super) struct Feed {
    session_id: u64,
    is_open: bool,
    /// Set from a failure to open a session until the next success.
    is_unreachable: bool,
    /// The sessions that have failed since the last successful poll.
    failure_count: u32,
    groups: BTreeSet<u32>,
    unsent_watches: Vec<GroupPosition>,
    has_poll: bool,
    has_update: bool,
}

impl Feed {
    /// Returns false if the node is unreachable. The feed then only tries to open a session.
    pub fn add_watch(&mut self, position: GroupPosition) -> bool {
        if !self.is_unreachable {
            self.groups.insert(position.group);
            self.unsent_watches.push(position);
        }
        !self.is_unreachable
    }

    /// Returns whether a session has failed since the last successful poll.
    pub fn has_failed(&self) -> bool {
        self.failure_count > 0
    }

    /// Returns whether the feed has watched `group`.
    pub fn remove_watch(&mut self, group: u32) -> bool {
        self.groups.remove(&group)
    }

    /// Returns the next request that is due, and its delay. `template` has the consumer's options.
    pub fn take_request(
        &mut self,
        template: &FetchRequest,
        last_session_id: &mut u64,
    ) -> Option<(FetchRequest, Duration)> {
        let (mut request, mut delay) = (template.clone(), Duration::ZERO);
        let needs_update = !self.is_open || !self.unsent_watches.is_empty();
        if needs_update && !self.has_update {
            if !self.is_open {
                *last_session_id = last_session_id.wrapping_add(1);
                (self.session_id, request.opens_session) = (*last_session_id, true);
                delay = REOPEN_BACKOFF.with_failure_count(self.failure_count).get_delay();
            }
            self.has_update = true;
            request.watches =
                self.unsent_watches.split_off(self.unsent_watches.len().saturating_sub(MAX_FETCH_WATCHES));
        } else if self.is_open && !self.has_poll && !self.groups.is_empty() {
            (self.has_poll, request.wait_ms) = (true, POLL_WAIT_MS);
        } else {
            return None;
        }
        Some((FetchRequest { session_id: self.session_id, ..request }, delay))
    }

    pub fn get_timeout(&self) -> Duration {
        FETCH_TIMEOUT.with_failure_count(self.failure_count.saturating_add(1)).get_delay()
    }

    /// Returns whether `id` belongs to the current session.
    pub fn expects_result(&self, id: FetchId) -> bool {
        id.session_id == self.session_id && if id.is_poll { self.has_poll } else { self.has_update }
    }

    pub fn record_success(&mut self, id: FetchId) {
        if id.is_poll {
            (self.has_poll, self.failure_count) = (false, 0);
        } else {
            (self.has_update, self.is_open, self.is_unreachable) = (false, true, false);
        }
    }

    /// Ends the session, and returns its groups.
    pub fn record_failure(&mut self) -> BTreeSet<u32> {
        let (is_unreachable, failure_count) = (!self.is_open, self.failure_count.saturating_add(1));
        std::mem::replace(self, Self { is_unreachable, failure_count, ..Self::default() }).groups
    }
}
