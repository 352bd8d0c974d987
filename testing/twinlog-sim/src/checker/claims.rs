//! Checks what the client library tells its caller about a call, over all the attempts that it made.

use twinlog_consensus::Generation;
use twinlog_proto::v1::{AppendReply, Error, call::Request, call_reply::Result as CallResult};

use super::{Checker, OperationId, read_operation_id};
use crate::{
    Violation,
    violation::{require, violation},
};

impl Checker {
    /// Registers one request as a dispatcher sends it, and returns an ID for that transmission alone.
    ///
    /// The transmissions of one append differ in their producer fields and generation, and share one outcome.
    pub fn add_transmission(&mut self, request: Request) -> Result<OperationId, Violation> {
        let group = match &request {
            Request::Append(append) => append.group,
            Request::Get(get) => get.group,
            Request::History(history) => history.group,
            Request::Read(read) => Some(read.group),
            Request::Scan(scan) => Some(scan.group),
            Request::Trim(trim) => Some(trim.group),
            Request::CommitCursor(request) => Some(request.group),
            Request::ListCursors(request) => Some(request.group),
            Request::DeleteCursor(request) => Some(request.group),
            Request::Restore(request) => Some(request.group),
            Request::GetLeader(query) => Some(query.group),
            Request::Seal(seal) => Some(seal.group),
            Request::Ledgers(request) => Some(request.group),
            Request::ListCredits(list) => Some(list.group),
            Request::ReadEntries(list) => Some(list.group),
            Request::Reconcile(reconcile) => Some(reconcile.group),
            Request::Deliver(_) | Request::Fetch(_) => None,
        };
        let group =
            group.ok_or_else(|| violation!(RequestOutcome, "a dispatcher sends {request:?} without a group"))?;
        let Request::Append(append) = &request else { return Ok(self.add_operation(group as usize, request)) };
        let call_id = read_operation_id(&append.records[0].value).filter(|call_id| {
            let call = self.operations.get(*call_id).map(|operation| &operation.request);
            matches!(call, Some(Request::Append(submitted)) if submitted.group == append.group
                && submitted.records == append.records
&& submitted.transfer == append.transfer
                && submitted.conditions == append.conditions
                && submitted.idempotency_key == append.idempotency_key
                && [0, append.generation].contains(&submitted.generation)
                && submitted.min_copies == append.min_copies)
        });
        let call_id = call_id.ok_or_else(|| violation!(RequestOutcome, "no caller submitted {append:?}"))?;
        self.operations[call_id].transmissions.push(append.clone());
        let transmission_id = self.push_operation(group as usize, request);
        self.operations[transmission_id].call_id = call_id;
        Ok(transmission_id)
    }

    /// Requires that the call, if it is a successful append, has its offset in the order of the client's submissions.
    pub fn require_submission_order(&mut self, operation_id: OperationId, client: usize) {
        let operation = &mut self.operations[operation_id];
        // The library does not order the appends that have an idempotency key.
        if matches!(&operation.request, Request::Append(append) if append.idempotency_key.is_empty()) {
            operation.ordering_client = Some(client);
        }
    }

    /// Checks the result with which a dispatcher completes a call.
    pub fn check_claim(&mut self, operation_id: OperationId, result: &CallResult) -> Result<(), Violation> {
        let operation = &self.operations[operation_id];
        let verdict = match (&operation.request, result) {
            (request, _) if self.groups[operation.group].is_key_reused(request) => Ok(()),
            (Request::Append(_), CallResult::Append(reply)) => self.check_success_claim(operation_id, reply),
            (Request::Append(_), CallResult::Error(error)) => self.check_error_claim(operation_id, error),
            (Request::Get(_), CallResult::Get(_))
            | (Request::Read(_), CallResult::Read(_))
            | (Request::Scan(_), CallResult::Scan(_))
            | (Request::History(_), CallResult::History(_))
            | (Request::ListCredits(_), CallResult::ListCredits(_))
            | (Request::ReadEntries(_), CallResult::ReadEntries(_))
            | (Request::Seal(_), CallResult::Seal(_) | CallResult::Error(_))
            | (Request::Ledgers(_), CallResult::Ledgers(_) | CallResult::Error(_))
            | (Request::Trim(_), CallResult::Trim(_) | CallResult::Error(_)) => Ok(()),
            (_, CallResult::Error(error)) if error.is_not_applied() => Ok(()),
            _ => Err(violation!(RequestOutcome, "no such result is possible for the request")),
        };
        verdict.map_err(|Violation { property, message }| Violation {
            property,
            message: format!("a dispatcher completes call {operation_id} with {result:?}: {message}"),
        })
    }

    fn check_success_claim(&mut self, operation_id: OperationId, reply: &AppendReply) -> Result<(), Violation> {
        let operation = &self.operations[operation_id];
        let generation = reply.header.unwrap_or_default().generation;
        let history = self.groups[operation.group].histories.get(&Generation(generation));
        let committed_offset = history.and_then(|history| operation.find_committed_offset(history));
        require!(committed_offset == Some(reply.first_offset), RequestOutcome, "it is at offset {committed_offset:?}");
        let Some(client) = operation.ordering_client else { return Ok(()) };
        let offsets = self.acknowledged_offsets.entry((client, operation.group, generation)).or_default();
        let (previous, next) = (offsets.range(..operation_id).next_back(), offsets.range(operation_id..).next());
        require!(
            previous.is_none_or(|(_, offset)| *offset < reply.first_offset)
                && next.is_none_or(|(_, offset)| *offset > reply.first_offset),
            RequestOutcome,
            "the client's previous call and offset are {previous:?}, and its next ones {next:?}"
        );
        offsets.insert(operation_id, reply.first_offset);
        Ok(())
    }

    fn check_error_claim(&mut self, operation_id: OperationId, error: &Error) -> Result<(), Violation> {
        let operation = &mut self.operations[operation_id];
        if error.is_not_applied() {
            let committed_offset = operation.find_contradicting_offset(&self.groups[operation.group], error);
            require!(committed_offset.is_none(), RequestOutcome, "it is at offset {committed_offset:?}");
            operation.record_final_refusal(error);
        } else {
            require!(!operation.transmissions.is_empty(), RequestOutcome, "it was never sent, so it is not applied");
        }
        Ok(())
    }
}
