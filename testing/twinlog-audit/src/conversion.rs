//! Converts the messages of the API to the types of the history.

use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use crate::api::{self, call::Request as WireRequest, call_reply::Result as WireReply, condition::Kind};
use crate::history::{
    Acknowledgement, Append, Attributes, Body, Condition, Failure, Mutation, Page, ProducerTag, Record, Success,
};

/// Longer keys and values are recorded as their first bytes, their length and their hash.
const DIGEST_PREFIX_BYTES: usize = 32;

fn compute_digest(bytes: &[u8]) -> String {
    if bytes.len() <= DIGEST_PREFIX_BYTES {
        return bytes.escape_ascii().to_string();
    }
    format!("{}#{}#{:016x}", bytes[..DIGEST_PREFIX_BYTES].escape_ascii(), bytes.len(), xxh3_64(bytes))
}

fn convert_attributes(headers: &[api::Header], expires: bool) -> Attributes {
    let headers = headers.iter().map(|header| (header.key.clone(), compute_digest(&header.value)));
    Attributes { headers: headers.collect(), expires }
}

pub fn convert_append(id: u64, request: &api::AppendRequest) -> Append {
    let mutations = request.records.iter().map(|record| {
        let key = compute_digest(&record.key);
        match record.add {
            Some(api::BalanceChange { delta, minimum }) => Mutation::Add { key, delta, minimum },
            None if record.tombstone => Mutation::Delete { key },
            None => Mutation::Put { key, value: compute_digest(&record.value) },
        }
    });
    let conditions = request.conditions.iter().flat_map(|condition| &condition.kind).map(|kind| match kind {
        Kind::KeyVersion(expected) => {
            Condition::KeyVersion { key: compute_digest(&expected.key), version: expected.version }
        }
        Kind::KeyAbsent(key) => Condition::KeyAbsent { key: compute_digest(key) },
        Kind::NextOffset(offset) => Condition::NextOffset(*offset),
    });
    Append {
        id,
        group: request.group(),
        mutations: mutations.collect(),
        attributes: request.records.iter().map(|record| convert_attributes(&record.headers, record.expires)).collect(),
        conditions: conditions.collect(),
        producer: (!request.producer_id.is_empty()).then(|| ProducerTag {
            producer_id: request.producer_id.clone(),
            sequence: request.sequence,
            after_sequence: request.after_sequence,
        }),
        idempotency_key: (!request.idempotency_key.is_empty()).then(|| compute_digest(&request.idempotency_key)),
    }
}

/// Returns the group and the generation that `request` names.
pub fn get_group_and_generation(request: &WireRequest) -> (u32, u64) {
    match request {
        WireRequest::Append(append) => (append.group(), append.generation),
        WireRequest::Get(get) => (get.group(), 0),
        WireRequest::Read(read) => (read.group, read.generation),
        WireRequest::Scan(scan) => (scan.group, scan.cursor.map_or(0, |cursor| cursor.generation)),
        WireRequest::Trim(trim) => (trim.group, trim.generation),
        request => unreachable!("the audit never sends {request:?}"),
    }
}

fn convert_record(record: api::Record) -> Record {
    Record {
        offset: record.offset,
        key: compute_digest(&record.key),
        value: compute_digest(&record.value),
        tombstone: record.tombstone,
        attributes: convert_attributes(&record.headers, record.expires),
        timestamp: record.timestamp,
        last_in_append: record.last_in_append,
        delta: record.delta,
        previous_offset: record.previous_offset,
    }
}

pub fn convert_reply(reply: WireReply) -> Result<Success, Failure> {
    let (header, body) = match reply {
        WireReply::Error(error) => return Err(convert_error(error)),
        WireReply::Append(api::AppendReply { header, first_offset, copies, balances, deduplicated, .. }) => {
            (header, Body::Append(Acknowledgement { first_offset, copies, balances, deduplicated }))
        }
        WireReply::Get(api::GetReply { header, results, end_offset, .. }) => {
            let records = results.into_iter().map(|result| result.record.map(convert_record)).collect();
            (header, Body::Get { records, end_offset })
        }
        WireReply::Read(reply) => {
            let api::ReadReply { start_offset, end_offset, two_copy_offset, incomplete, starts_inside_append, .. } =
                reply;
            let records = reply.records.into_iter().map(convert_record).collect();
            let page = Page { records, start_offset, end_offset, two_copy_offset, incomplete, starts_inside_append };
            (reply.header, Body::Read(page))
        }
        WireReply::Scan(api::ScanReply { header, records, start_offset, end_offset, two_copy_offset, .. }) => {
            let records = records.into_iter().map(convert_record).collect();
            (header, Body::Scan(Page { records, start_offset, end_offset, two_copy_offset, ..Default::default() }))
        }
        WireReply::Trim(api::TrimReply { header, start_offset }) => (header, Body::Trim { start_offset }),
        _ => {
            return Err(convert_status(&tonic::Status::internal("the audit sent no request with this type of reply")));
        }
    };
    // The checker rejects the generation 0 of a missing header.
    let api::ReplyHeader { group, generation, term, leader_node_id, .. } = header.unwrap_or_default();
    Ok(Success { group, generation, term, leader_node_id, body })
}

fn convert_error(error: api::Error) -> Failure {
    Failure {
        code: error.code(),
        // The checks take each refusal for the result of its generation.
        is_not_applied: error.outcome() == api::Outcome::NotApplied || error.logged_on_one_copy,
        logged: error.logged || error.logged_on_one_copy,
        is_reported_unknown: error.logged_on_one_copy && error.outcome() != api::Outcome::NotApplied,
        deduplicated: error.deduplicated,
        failed_index: error.failed_index,
        leader_address: error.leader_address,
        message: error.message,
    }
}

/// Converts the status of a failed call. Without the trailer, the outcome is unknown.
pub fn convert_status(status: &tonic::Status) -> Failure {
    let trailer = status.metadata().get_bin("twinlog-error-bin").and_then(|value| value.to_bytes().ok());
    let failure = trailer.and_then(|bytes| api::Error::decode(bytes).ok()).map(convert_error);
    Failure { message: status.message().to_owned(), ..failure.unwrap_or_default() }
}
