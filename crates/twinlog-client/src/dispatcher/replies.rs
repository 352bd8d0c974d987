//! Decides whether a reply completes its call, and how the call is retried otherwise.

use twinlog_proto::v1::{BatchReply, CallReply};

use super::Dispatcher;
use super::call::{AttemptId, CallId, CallKind, PendingCall, is_expiry_before_request};
use super::congestion::SUCCESSES_PER_GROWTH;
use super::group::Window;
use crate::{CallResult, Error, ErrorCode, ReplyHeader};

/// After this many failed rounds the client suspects more than a leader change in progress.
const PERSISTENT_FAILURE_COUNT: u32 = 4;

/// The reaction to a failed attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Recovery {
    /// Try the node that the error names, or else another replica.
    FindLeader,
    /// Send fewer calls to the same node, after a backoff.
    ReduceLoad,
    /// Send fewer calls to the same node, with recomputed sequence and generation fields.
    Resend,
    ReplaceProducer,
    /// Send the call to the same node at once, with the `cursor_version` that the leader has issued, or without one.
    UseCursorVersion,
}

/// Returns `None` if `error` is the result of the call.
fn choose_recovery(call: &mut PendingCall, error: &Error) -> Option<Recovery> {
    let has_assigned_sequence = call.assigned_sequence.is_some();
    let recovery = match error.code() {
        // The group exists in the client's metadata, so a node that does not know it is out of date.
        ErrorCode::NotLeader | ErrorCode::Unavailable | ErrorCode::UnknownGroup => Recovery::FindLeader,
        ErrorCode::DeadlineExceeded | ErrorCode::ForwardingRefused => Recovery::FindLeader,
        ErrorCode::Overloaded => Recovery::ReduceLoad,
        ErrorCode::TooManyUnconfirmed if has_assigned_sequence => Recovery::ReduceLoad,
        ErrorCode::SequenceGap if has_assigned_sequence => Recovery::Resend,
        ErrorCode::ProducerExpired if has_assigned_sequence => Recovery::ReplaceProducer,
        ErrorCode::DataDamaged if has_assigned_sequence && error.producer_start_index > 0 => Recovery::ReplaceProducer,
        ErrorCode::GenerationMismatch if call.has_assigned_generation => Recovery::Resend,
        ErrorCode::ConditionFailed | ErrorCode::InvalidArgument if call.adopt_cursor_version(error) => {
            Recovery::UseCursorVersion
        }
        _ => return None,
    };
    call.can_resend().then_some(recovery)
}

fn describe_failure(error: &Error) -> String {
    format!("{} ({})", error.message, error.code().get_short_name())
}

impl Dispatcher {
    /// Handles a part of a `BatchReply` from `node_id` other than the last.
    pub fn handle_reply_fragment(&mut self, node_id: u32) {
        self.handle_replies(node_id, Vec::new());
        self.links.entry(node_id).or_default().has_reply_fragment = true;
    }

    /// Handles one message of the stream to `node_id`.
    pub fn handle_batch_reply(&mut self, node_id: u32, batch: BatchReply) {
        self.handle_replies(node_id, batch.replies);
        if let Some(is_taking_over) = batch.is_taking_over {
            self.handle_takeover_notice(node_id, is_taking_over);
        }
    }

    /// Handles the `replies` of one `BatchReply` from `node_id`.
    pub fn handle_replies(&mut self, node_id: u32, replies: Vec<CallReply>) {
        let link = self.links.entry(node_id).or_default();
        link.record_replies();
        link.is_receiving_reply &= replies.is_empty();
        link.has_reply_fragment = false;
        self.record_contact(node_id);
        self.effects.completions.reserve(replies.len());
        let stall_ms = self.get_node_stall_ms();
        for reply in replies {
            let attempt_id = AttemptId(reply.id);
            let result = reply.result.unwrap_or_else(|| {
                let message = format!("the reply of node {node_id} has no result of a known type");
                CallResult::Error(Error::outcome_unknown(ErrorCode::Unspecified, message))
            });
            let congestion = &mut self.links.entry(node_id).or_default().congestion;
            congestion.record_attempt_end(attempt_id);
            match &result {
                // With a header, it concerns one stalled group, which backs off by itself.
                CallResult::Error(error) if error.code() == ErrorCode::Overloaded && error.header.is_none() => {
                    congestion.record_overload()
                }
                CallResult::Error(error) if !error.logged => {}
                _ => congestion.record_success(self.now_ms, stall_ms),
            }
            match result {
                CallResult::Error(error) if !error.logged => self.handle_attempt_failure(node_id, attempt_id, error),
                // A success or a logged refusal is final, even if its attempt was superseded.
                result => self.handle_final_result(node_id, attempt_id.get_call_id(), result),
            }
        }
        self.resume_blocked_groups(node_id);
    }

    fn handle_final_result(&mut self, node_id: u32, call_id: CallId, mut result: CallResult) {
        let Some(call) = self.calls.get(&call_id) else { return };
        call.correct_result(&mut result);
        let (kind, sequence) = (call.kind, call.assigned_sequence);
        let logged_sequence = sequence.filter(|_| !matches!(&result, CallResult::Error(error) if !error.logged));
        let (header, is_append, delay_ms) = (result.get_header(), call.is_append(), call.get_age_ms(self.now_ms));
        if let (CallKind::Routed(group), CallResult::Scan(page)) = (kind, &result)
            && page.next_cursor.is_none()
            && page.two_copy_offset < page.end_offset
        {
            self.groups[group as usize].scanned_single_copy_offsets = page.two_copy_offset..page.end_offset;
        }
        self.complete_call(call_id, result);
        let CallKind::Routed(group) = kind else { return };
        self.hedge_limits.record_answered_call();
        let overdue_ms = self.get_min_probe_delay_ms();
        self.links.entry(node_id).or_default().health.record_decided_call(delay_ms, overdue_ms);
        if is_append {
            self.connect_to_replicas(group);
        }
        if let Some(header) = header {
            self.record_leader_answer(group, node_id, &header);
        }
        let state = &mut self.groups[group as usize];
        if header.is_none_or(|header| header.generation == state.generation) {
            state.producer.logged_sequence = state.producer.logged_sequence.max(logged_sequence.unwrap_or(0));
        }
        self.send_waiting_calls(group);
    }

    fn record_leader_answer(&mut self, group: u32, node_id: u32, header: &ReplyHeader) {
        let stall_ms = self.get_node_stall_ms();
        let state = &mut self.groups[group as usize];
        let is_newer = state.observe_header(header).is_gt();
        if node_id == state.target_node_id {
            state.record_progress(self.now_ms, stall_ms);
            self.memory.progress_time_ms = Some(self.now_ms);
            state.unreachable_leader_id.take_if(|_| header.leader_node_id == node_id);
            self.links.entry(node_id).or_default().health.set_isolated(false);
            self.reset_hedge_delay(group);
        }
        let state = &self.groups[group as usize];
        let leader_node_id = header.leader_node_id;
        if is_newer && leader_node_id != state.target_node_id && self.check_reachable(leader_node_id) {
            self.switch_target(group, leader_node_id);
        }
    }

    /// Handles an error that describes one attempt only.
    pub(super) fn handle_attempt_failure(&mut self, node_id: u32, attempt_id: AttemptId, error: Error) {
        if error.metadata_version > self.metadata.version {
            (self.metadata_source, self.effects.needs_metadata) = (Some(node_id), true);
        }
        let call_id = attempt_id.get_call_id();
        let Some(call) = self.calls.get_mut(&call_id) else { return };
        let is_current_attempt = call.is_current_attempt(attempt_id, node_id);
        call.record_attempt_error(&error, is_current_attempt);
        let Some(attempt) = call.attempt.filter(|_| is_current_attempt) else { return };
        let (CallKind::Routed(group), Some(recovery)) = (call.kind, choose_recovery(call, &error)) else {
            return self.handle_final_result(node_id, call_id, CallResult::Error(error));
        };
        // A retry in the last milliseconds would only turn "not applied" into "unknown".
        if attempt.node_deadline_ms.is_some_and(|deadline_ms| self.now_ms >= deadline_ms) {
            self.groups[group as usize].last_failure = Some(describe_failure(&error));
            return self.expire_call(call_id);
        }
        let state = &mut self.groups[group as usize];
        let (assigned_sequence, is_producer_full) =
            (call.assigned_sequence, error.code() == ErrorCode::TooManyUnconfirmed);
        state.requeue_call(call_id, call);
        state.producer.is_expired |= recovery == Recovery::ReplaceProducer;
        if is_expiry_before_request(&error) {
            state.producer.unlogged_generation = call.get_append_mut().map(|append| append.generation);
        }
        state.producer.next_start_index = state.producer.next_start_index.max(error.producer_start_index);
        state.producer.min_first_attempt_ms = state.producer.min_first_attempt_ms.max(error.min_first_attempt_ms);
        if recovery == Recovery::UseCursorVersion {
            if let Some(header) = &error.header {
                self.record_leader_answer(group, node_id, header);
            }
            return self.send_waiting_calls(group);
        }
        if let Some(header) = &error.header {
            state.observe_header(header);
        }
        if attempt.round == state.round {
            self.recover_group(group, recovery, assigned_sequence.is_some(), error);
        }
        if let Some(sequence) = assigned_sequence {
            self.mark_sequence_gap(group, sequence);
        }
        if is_producer_full {
            self.replace_blocked_producer(group);
        }
        self.send_waiting_calls(group);
    }

    /// Reacts to the first failure of a round.
    fn recover_group(&mut self, group: u32, recovery: Recovery, has_sequence: bool, error: Error) {
        self.record_failure(group, describe_failure(&error));
        let state = &mut self.groups[group as usize];
        let failure_count = state.failure_count;
        let mut needs_backoff = failure_count > 1;
        match recovery {
            Recovery::FindLeader => {
                let has_switched = self.follow_leader_hint(group, &error);
                // After an ordinary leader change all calls move at once. Later rounds send one call.
                needs_backoff |= !has_switched;
                if needs_backoff {
                    self.groups[group as usize].window = Window::Searching(1);
                }
            }
            Recovery::ReduceLoad | Recovery::Resend => {
                let limit = (state.in_flight_count / 2).max(1);
                // In the remaining case, the node's window limits the load.
                if error.code() == ErrorCode::Overloaded && error.header.is_some() {
                    state.window = Window::Saturated(limit * SUCCESSES_PER_GROWTH);
                } else if has_sequence || needs_backoff {
                    state.window = Window::Congested(limit);
                }
                needs_backoff |= recovery == Recovery::ReduceLoad;
                // An isolated leader fills its queues and then refuses everything.
                if failure_count >= PERSISTENT_FAILURE_COUNT {
                    self.send_probe(group);
                }
            }
            Recovery::ReplaceProducer | Recovery::UseCursorVersion => {}
        }
        if needs_backoff {
            self.start_backoff(group);
        }
    }

    /// Returns true if the group has a new route.
    fn follow_leader_hint(&mut self, group: u32, error: &Error) -> bool {
        let leader_hint = error.leader_node_id.filter(|&id| id != self.groups[group as usize].target_node_id);
        let Some(leader_node_id) = leader_hint else { return self.switch_to_next_replica(group) };
        if self.check_reachable(leader_node_id) {
            self.switch_target(group, leader_node_id);
            return true;
        }
        // The third replica of a move can be elected without the knowledge of this one.
        let is_gateway = self.is_gateway(self.groups[group as usize].target_node_id);
        if (error.leader_unreachable || is_gateway) && self.switch_to_next_replica(group) {
            return true;
        }
        // A leader that is not in the metadata becomes reachable with the next refresh.
        let can_forward =
            self.allow_forwarding && !error.leader_unreachable && self.metadata.find_node(leader_node_id).is_some();
        can_forward && self.groups[group as usize].unreachable_leader_id.replace(leader_node_id).is_none()
    }
}
