//! Decodes requests that have passed the check of their fields. The calls of a `BatchRequest` are decoded one at a time.

use bytes::Bytes;
use prost::Message;
use twinlog_proto::{
    limits::MAX_BATCH_CALLS,
    v1::{Call, Condition, Error, Header, NewRecord, call::Request},
};

use super::schema::{CALL_SCHEMA, Schema, create_decode_error, create_unknown_field_error, read_field};

/// The memory of a pending call apart from its request: the state in the shard and in the stream, and the reply.
const CALL_OVERHEAD_BYTES: usize = 512;
/// The field `BatchRequest.calls`.
const CALLS_FIELD: u32 = 1;

/// What the refusal of a `Call` needs of it.
#[derive(Message)]
struct CallId {
    #[prost(uint64, tag = 1)]
    id: u64,
}

/// Returns the encoded calls of a `BatchRequest`.
pub(super) fn split_batch(message: &Bytes) -> Result<Vec<Bytes>, Error> {
    let (mut calls, mut call_count) = (Vec::new(), 0);
    let mut unread_bytes = &message[..];
    while !unread_bytes.is_empty() {
        match read_field(&mut unread_bytes).map_err(create_decode_error)? {
            (CALLS_FIELD, Some(payload)) if call_count < MAX_BATCH_CALLS => calls.push(message.slice_ref(payload)),
            (CALLS_FIELD, Some(_)) => {}
            (number, _) => return Err(create_unknown_field_error("BatchRequest", number)),
        }
        call_count += 1;
    }
    if call_count > MAX_BATCH_CALLS {
        return Err(Error::invalid_argument(format!(
            "the batch has {call_count} calls, and the limit is {MAX_BATCH_CALLS}"
        )));
    }
    Ok(calls)
}

/// Decodes one call of a batch.
pub(super) fn decode_call(message: Bytes) -> Result<Call, Error> {
    decode_request(&CALL_SCHEMA, message)
}

/// Returns the ID of one call of a batch, without decoding its request.
pub(super) fn decode_call_id(message: &[u8]) -> Result<u64, Error> {
    Ok(CallId::decode(message).map_err(create_decode_error)?.id)
}

/// Decodes a request whose type has `schema`.
pub(super) fn decode_request<T: Message + Default>(schema: &Schema, message: Bytes) -> Result<T, Error> {
    schema.check_message(&message)?;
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use twinlog_proto::limits::MAX_APPEND_RECORDS;
    use twinlog_proto::v1::{AppendRequest, BatchRequest, GetRequest};

    use super::*;

    fn decode_batch(calls: Vec<Call>) -> Result<Vec<Call>, Error> {
        split_batch(&BatchRequest { calls }.encode_to_vec().into())?.into_iter().map(decode_call).collect()
    }

    fn decode_append(append: &AppendRequest) -> Result<AppendRequest, Error> {
        decode_request(CALL_SCHEMA.get_field_schema(3).unwrap(), append.encode_to_vec().into())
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
            decode_append(&append).unwrap_err(),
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
        let unary_error = decode_append(&append).unwrap_err();
        for error in [unary_error, decode_batch(vec![create_call(append)]).unwrap_err()] {
            assert!(error.message.contains("has 40000 headers"), "{error}");
        }
    }

    proptest! {
        #[test]
        fn arbitrary_bytes_decode_like_the_generated_code(bytes in proptest::collection::vec(0..40u8, 0..12)) {
            let bytes = Bytes::from(bytes);
            let actual = split_batch(&bytes).and_then(|calls| calls.into_iter().map(decode_call).collect());
            match (BatchRequest::decode(&bytes[..]), actual) {
                (Ok(expected), Ok::<Vec<_>, _>(actual)) => prop_assert_eq!(actual, expected.calls),
                // The generated code has dropped a field.
                (Ok(expected), Err(error)) => {
                    prop_assert!(expected.encoded_len() < bytes.len() && error.message.contains("does not know"))
                }
                (Err(_), actual) => prop_assert!(actual.is_err()),
            }
        }
    }
}
