//! The encoding of operations in a transaction, and the checks of their responses.
//!
//! Without TLS, etcd's protocol has no checksum. So no single flipped bit may pass for an outcome or bypass a condition,
//! and a response returns what is needed to undo the effect of a corrupt request. That is *redundancy*, which a write omits
//! with TLS, because it makes etcd look the key up five times instead of twice.

use bytes::Bytes;

use super::messages::{
    Compare, DeleteRangeRequest, KeyValue, PutRequest, RangeRequest, Request, ResponseOperation,
    TARGET_CREATE_REVISION, TARGET_VALUE, TransactionRequest,
};
use crate::{Operation, Outcome, StoredValue, ValueVersion};

/// Returns a transaction that executes each operation on the key with its path.
pub(super) fn encode_transaction(operations: &[(String, Operation)], has_redundancy: bool) -> TransactionRequest {
    TransactionRequest {
        conditions: Vec::new(),
        on_success: operations
            .iter()
            .map(|(path, operation)| encode_operation(path, operation, has_redundancy).into())
            .collect(),
        // It never runs. etcd skips the leader's confirmation only if the reads of both branches are serializable.
        on_failure: operations.iter().take(1).map(|(path, _)| encode_read(path).into()).collect(),
    }
}

/// Makes etcd apply its quota to `request`. Before 3.5.33 and 3.6.14 it counts only puts that are not nested, in either branch.
///
/// The added put never runs. If a flipped bit made it run, it would fail the transaction, because `absent_path` has no value to keep.
pub(super) fn add_quota_check(request: &mut TransactionRequest, absent_path: String) {
    request
        .on_failure
        .push(Request::Put(PutRequest { key: absent_path, keeps_value: true, ..PutRequest::default() }).into());
}

fn encode_read(path: &str) -> Request {
    // One bit turns a read into a delete, which takes `limit` for `prev_kv`.
    Request::Range(RangeRequest { key: path.into(), limit: 1, ..RangeRequest::default() })
}

fn encode_operation(path: &str, operation: &Operation, has_redundancy: bool) -> Request {
    let (condition, value) = match operation {
        Operation::Read => return encode_read(path),
        Operation::Delete => return Request::DeleteRange(DeleteRangeRequest { key: path.into() }),
        Operation::Create { value } => {
            (Compare { target: TARGET_CREATE_REVISION, create_revision: Some(0), ..Compare::default() }, value)
        }
        Operation::CompareAndSwap { expected_version, value } => {
            (Compare { target: TARGET_VALUE, value: Some(expected_version.0.clone()), ..Compare::default() }, value)
        }
    };
    let conditions = vec![Compare { key: path.into(), ..condition }];
    let mut put = PutRequest { key: path.into(), values: vec![value.clone()], ..PutRequest::default() };
    let write = if has_redundancy {
        // One bit can turn a copy of the value into an unknown field.
        put.values.push(value.clone());
        put.returns_previous_entry = true;
        // One bit can make a condition true or move the put to the other branch, so two nested conditions guard it.
        Request::Transaction(TransactionRequest {
            conditions: conditions.clone(),
            on_success: vec![Request::Put(put).into(), encode_read(path).into()],
            on_failure: Vec::new(),
        })
    } else {
        Request::Put(put)
    };
    Request::Transaction(TransactionRequest {
        conditions,
        on_success: vec![write.into()],
        on_failure: vec![encode_read(path).into()],
    })
}

/// Returns `None` if `response` is not one that `operation` on `path` can have.
pub(super) fn decode_outcome(
    path: &str,
    operation: &Operation,
    response: &ResponseOperation,
    has_redundancy: bool,
) -> Option<Outcome> {
    let value = match operation {
        Operation::Read => return decode_read(path, response),
        Operation::Delete => return Some(Outcome::Absent),
        Operation::Create { value } | Operation::CompareAndSwap { value, .. } => value,
    };
    if let Some([read]) = find_branch_responses(response, false) {
        return decode_read(path, read);
    }
    let is_written = if has_redundancy {
        let [_, read] = find_put_responses(response)?;
        matches!(decode_read(path, read)?, Outcome::Found(stored) if stored.value == value)
    } else {
        matches!(find_branch_responses(response, true)?, [write] if write.put.is_some())
    };
    is_written.then(|| Outcome::Written(ValueVersion(value.clone())))
}

/// Returns the conditional write that undoes or completes what a corrupt request for `operation` has done.
pub(super) fn find_repair(
    path: &str,
    operation: &Operation,
    response: &ResponseOperation,
) -> Option<(String, Operation)> {
    let restore_entry = |entry: &KeyValue, current_value: Option<Bytes>| {
        (entry.key.clone(), Operation::new_conditional_write(current_value.map(ValueVersion), entry.value.clone()))
    };
    if let Some(entry) = find_deleted_entry(response) {
        return Some(restore_entry(entry, None));
    }
    let (Operation::Create { value } | Operation::CompareAndSwap { value, .. }) = operation else { return None };
    let [put, read] = find_put_responses(response)?;
    if let Some(entry) = put.put.as_ref()?.previous_entry.as_ref().filter(|entry| entry.key != path) {
        return Some(restore_entry(entry, Some(value.clone())));
    }
    let Outcome::Found(stored) = decode_read(path, read)? else { return None };
    Some((path.into(), Operation::CompareAndSwap { expected_version: stored.version, value: value.clone() }))
}

/// Returns the entry that a corrupt read has deleted.
fn find_deleted_entry(response: &ResponseOperation) -> Option<&KeyValue> {
    match &response.transaction {
        Some(transaction) => transaction.responses.iter().find_map(find_deleted_entry),
        None => response.delete.as_ref()?.previous_entries.first(),
    }
}

fn find_branch_responses(response: &ResponseOperation, succeeded: bool) -> Option<&[ResponseOperation]> {
    Some(&response.transaction.as_ref().filter(|transaction| transaction.succeeded == succeeded)?.responses)
}

/// Returns the responses to the put and to the following read, if the condition has held.
fn find_put_responses(response: &ResponseOperation) -> Option<&[ResponseOperation; 2]> {
    find_branch_responses(find_branch_responses(response, true)?.first()?, true)?.try_into().ok()
}

fn decode_read(path: &str, response: &ResponseOperation) -> Option<Outcome> {
    match &response.range.as_ref()?.entries[..] {
        [] => Some(Outcome::Absent),
        [entry] if entry.key == path => Some(Outcome::Found(StoredValue::new_self_versioned(entry.value.clone()))),
        _ => None,
    }
}
