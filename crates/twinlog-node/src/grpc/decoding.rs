//! Decodes requests without letting a small message expand into a large allocation.
//!
//! An empty record takes 2 bytes on the wire and about 100 in memory. So the elements of a large request are
//! counted before it is decoded, and the calls of a `BatchRequest` are decoded one at a time.

use bytes::Bytes;
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};
use twinlog_proto::{
    limits::{MAX_APPEND_RECORDS, MAX_BATCH_CALLS, MAX_CONDITIONS, MAX_GET_KEYS, MAX_HEADERS},
    v1::{Call, Condition, Error, Header, NewRecord, call::Request},
};

/// A request with more fields is refused undecoded. Below it, validation names the limit that is exceeded.
const MAX_REQUEST_FIELDS: usize = 16_384;
/// The memory of a pending call apart from its request: the state in the shard and in the stream, and the reply.
const CALL_OVERHEAD_BYTES: usize = 512;
/// The field `BatchRequest.calls`.
const CALLS_FIELD: u32 = 1;
/// The field `Call.append`.
const APPEND_FIELD: u32 = 3;
/// The fields `Call.append` and `Call.get`, whose messages have repeated fields.
const REQUEST_FIELDS: [u32; 2] = [APPEND_FIELD, 4];
/// The field `AppendRequest.records`.
const RECORDS_FIELD: u32 = 2;
/// The field `NewRecord.headers`.
const HEADERS_FIELD: u32 = 6;

/// Returns the encoded calls of a `BatchRequest`.
pub(super) fn split_batch(message: &Bytes) -> Result<Vec<Bytes>, Error> {
    let mut calls = Vec::new();
    let mut call_count = 0;
    visit_fields(message, |field, payload| {
        call_count += usize::from(field == CALLS_FIELD);
        if field == CALLS_FIELD && call_count <= MAX_BATCH_CALLS {
            calls.push(message.slice_ref(payload));
        }
        Ok(())
    })?;
    if call_count > MAX_BATCH_CALLS {
        return Err(Error::invalid_argument(format!(
            "the batch has {call_count} calls, and the limit is {MAX_BATCH_CALLS}"
        )));
    }
    Ok(calls)
}

/// Decodes one call of a batch.
pub(super) fn decode_call(message: Bytes) -> Result<Call, Error> {
    if can_exceed_field_limit(&message) {
        let (mut field_count, mut header_count) = (0, 0);
        visit_fields(&message, |field, payload| {
            header_count += if field == APPEND_FIELD { count_headers(payload)? } else { 0 };
            field_count += if REQUEST_FIELDS.contains(&field) { count_fields(payload)? } else { 0 };
            Ok(())
        })?;
        check_field_count(field_count)?;
        check_header_count(header_count)?;
    }
    Call::decode(message).map_err(create_decode_error)
}

/// Decodes the request of a unary call that a `Call` can carry.
pub(super) fn decode_call_request<T: Message + Default + Into<Request>>(message: Bytes) -> Result<Request, Error> {
    if can_exceed_field_limit(&message) && matches!(T::default().into(), Request::Append(_)) {
        check_header_count(count_headers(&message)?)?;
    }
    decode_request::<T>(message).map(T::into)
}

/// Decodes a request without nested repeated fields.
pub(super) fn decode_request<T: Message + Default>(message: Bytes) -> Result<T, Error> {
    if can_exceed_field_limit(&message) {
        check_field_count(count_fields(&message)?)?;
    }
    T::decode(message).map_err(create_decode_error)
}

/// Estimates the memory that a pending call occupies, given the size of its encoding.
pub(super) fn estimate_call_bytes(request: Option<&Request>, encoded_bytes: usize) -> usize {
    let element_bytes = match request {
        Some(Request::Append(append)) => {
            let header_count: usize = append.records.iter().map(|record| record.headers.len()).sum();
            append.records.len() * size_of::<NewRecord>()
                + header_count * size_of::<Header>()
                + append.conditions.len() * size_of::<Condition>()
        }
        Some(Request::Get(get)) => get.keys.len() * size_of::<Bytes>(),
        _ => 0,
    };
    CALL_OVERHEAD_BYTES + encoded_bytes + element_bytes
}

/// A field takes at least 2 bytes.
fn can_exceed_field_limit(message: &[u8]) -> bool {
    message.len() > 2 * MAX_REQUEST_FIELDS
}

fn check_field_count(field_count: usize) -> Result<(), Error> {
    if field_count <= MAX_REQUEST_FIELDS {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the request has {field_count} elements, and the limits are {MAX_APPEND_RECORDS} records, \
         {MAX_CONDITIONS} conditions and {MAX_GET_KEYS} keys"
    )))
}

fn check_header_count(header_count: usize) -> Result<(), Error> {
    if header_count <= MAX_APPEND_RECORDS * MAX_HEADERS {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the request has {header_count} headers, and the limit is {MAX_HEADERS} for each record"
    )))
}

/// Returns the number of headers in all records of an encoded `AppendRequest`.
fn count_headers(append: &[u8]) -> Result<usize, Error> {
    let mut header_count = 0;
    visit_fields(append, |field, record| {
        if field != RECORDS_FIELD {
            return Ok(());
        }
        visit_fields(record, |field, _| {
            header_count += usize::from(field == HEADERS_FIELD);
            Ok(())
        })
    })?;
    Ok(header_count)
}

fn count_fields(message: &[u8]) -> Result<usize, Error> {
    let mut field_count = 0;
    visit_fields(message, |_, _| {
        field_count += 1;
        Ok(())
    })?;
    Ok(field_count)
}

/// Calls `visit` with the number and the payload of each length-delimited field of `message`.
fn visit_fields(mut message: &[u8], mut visit: impl FnMut(u32, &[u8]) -> Result<(), Error>) -> Result<(), Error> {
    while !message.is_empty() {
        let (field, wire_type) = decode_key(&mut message).map_err(create_decode_error)?;
        let mut payload = message;
        skip_field(wire_type, field, &mut message, DecodeContext::default()).map_err(create_decode_error)?;
        if wire_type == WireType::LengthDelimited {
            let payload_bytes = decode_varint(&mut payload).map_err(create_decode_error)?;
            visit(field, &payload[..payload_bytes as usize])?;
        }
    }
    Ok(())
}

fn create_decode_error(error: DecodeError) -> Error {
    Error::invalid_argument(error.to_string())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use twinlog_proto::v1::{AppendRequest, BatchRequest, GetRequest};

    use super::*;

    fn decode_batch(calls: Vec<Call>) -> Result<Vec<Call>, Error> {
        split_batch(&BatchRequest { calls }.encode_to_vec().into())?.into_iter().map(decode_call).collect()
    }

    fn create_call(request: impl Into<Request>) -> Call {
        Call { id: 7, timeout_ms: 9, request: Some(request.into()) }
    }

    #[test]
    fn valid_batch_decodes_to_its_calls() {
        let large_append = AppendRequest::new(vec![NewRecord::put("key", vec![0; 100]); MAX_APPEND_RECORDS]);
        let calls = vec![create_call(large_append), Call::default(), create_call(GetRequest::new(["key"]))];
        assert_eq!(decode_batch(calls.clone()).unwrap(), calls);
    }

    #[test]
    fn excessive_element_counts_are_refused() {
        let append = AppendRequest::new(vec![NewRecord::default(); 20_000]);
        let errors = [
            decode_request::<AppendRequest>(append.encode_to_vec().into()).unwrap_err(),
            decode_batch(vec![create_call(append)]).unwrap_err(),
            decode_batch(vec![create_call(GetRequest::new(vec![""; 20_000]))]).unwrap_err(),
            decode_batch(vec![Call::default(); 20_000]).unwrap_err(),
        ];
        for error in errors {
            assert!(error.message.contains("has 20000"), "{error}");
        }
    }

    #[test]
    fn excessive_header_count_is_refused() {
        let append =
            AppendRequest::new([NewRecord { headers: vec![Header::default(); 40_000], ..NewRecord::default() }]);
        let unary_error = decode_call_request::<AppendRequest>(append.encode_to_vec().into()).unwrap_err();
        for error in [unary_error, decode_batch(vec![create_call(append)]).unwrap_err()] {
            assert!(error.message.contains("has 40000 headers"), "{error}");
        }
    }

    proptest! {
        #[test]
        fn arbitrary_bytes_decode_like_the_generated_code(bytes in proptest::collection::vec(0..40u8, 0..12)) {
            let bytes = Bytes::from(bytes);
            let actual = split_batch(&bytes).and_then(|calls| calls.into_iter().map(decode_call).collect());
            if let Ok(expected) = BatchRequest::decode(bytes) {
                prop_assert_eq!(actual, Ok(expected.calls));
            }
        }
    }
}
