//! Decodes requests that have passed the check of their fields. The calls of a `BatchRequest` are decoded one at a time.

use bytes::Bytes;
use prost::Message;
use twinlog_proto::{limits::MAX_BATCH_CALLS, v1::Error};

use super::schema::{HasSchema, create_decode_error, create_unknown_field_error, read_field};

/// The field `BatchRequest.calls`.
pub(super) const CALLS_FIELD: u32 = 1;

/// What the refusal of a `Call` needs of it.
#[derive(Message)]
struct CallId {
    #[prost(uint64, tag = 1)]
    id: u64,
}

/// Returns copies of the encoded calls of a `BatchRequest`. A slice would keep all of `message` in memory while its call
/// waits.
pub(super) fn split_batch(message: &[u8]) -> Result<Vec<Bytes>, Error> {
    let (mut calls, mut call_count) = (Vec::new(), 0);
    let mut unread_bytes = message;
    while !unread_bytes.is_empty() {
        match read_field(&mut unread_bytes).map_err(create_decode_error)? {
            (CALLS_FIELD, Some(payload)) if call_count < MAX_BATCH_CALLS => calls.push(Bytes::copy_from_slice(payload)),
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

/// Returns the ID of one call of a batch, without decoding its request.
pub(super) fn decode_call_id(message: &[u8]) -> Result<u64, Error> {
    Ok(CallId::decode(message).map_err(create_decode_error)?.id)
}

pub(super) fn decode_request<T: HasSchema>(message: Bytes) -> Result<T, Error> {
    T::get_schema().check_message(&message)?;
    T::decode(message).map_err(create_decode_error)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use twinlog_proto::limits::MAX_APPEND_RECORDS;
    use twinlog_proto::v1::{AppendRequest, BatchRequest, Call, GetRequest, Header, NewRecord, call::Request};

    use super::*;

    fn decode_batch(calls: Vec<Call>) -> Result<Vec<Call>, Error> {
        split_batch(&BatchRequest { calls }.encode_to_vec())?.into_iter().map(decode_request::<Call>).collect()
    }

    fn decode_append(append: &AppendRequest) -> Result<AppendRequest, Error> {
        decode_request(append.encode_to_vec().into())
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
    fn calls_do_not_keep_their_message_in_memory() {
        let message =
            Bytes::from(BatchRequest { calls: vec![create_call(GetRequest::new(["key"])); 2] }.encode_to_vec());
        let calls = split_batch(&message).unwrap();
        assert_eq!((calls.len(), message.is_unique()), (2, true));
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
            let actual = split_batch(&bytes).and_then(|calls| calls.into_iter().map(decode_request::<Call>).collect());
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
