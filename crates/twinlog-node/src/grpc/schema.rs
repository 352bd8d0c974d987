//! Checks the fields of an encoded request against the descriptors of `log.proto`, before it is decoded.
//!
//! The generated code skips a field that it does not know, which would drop a promise that a newer client relies on.
//! It also expands an empty record from 2 bytes to about 100, so the elements are counted first.

use std::sync::LazyLock;

use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};
use prost_types::{DescriptorProto, FileDescriptorSet};
use twinlog_proto::{
    FILE_DESCRIPTOR_SET,
    limits::{MAX_APPEND_RECORDS, MAX_CONDITIONS, MAX_GET_KEYS, MAX_HEADERS},
    v1::Error,
};

/// A request with more elements is refused undecoded. Below it, validation names the limit that is exceeded.
const MAX_REQUEST_ELEMENTS: usize = 16_384;

/// A message that a client sends.
pub(super) trait HasSchema: Message + Default {
    fn get_schema() -> &'static Schema;
}

macro_rules! implement_has_schema {
    ($($name:ident),*) => {$(
        impl HasSchema for twinlog_proto::v1::$name {
            fn get_schema() -> &'static Schema {
                static SCHEMA: LazyLock<Schema> = LazyLock::new(|| Schema::load(stringify!($name)));
                &SCHEMA
            }
        }
    )*};
}

implement_has_schema!(Call, AppendRequest, GetRequest, ReadRequest, ScanRequest, HistoryRequest, TrimRequest);
implement_has_schema!(ConsumeRequest, CommitCursorRequest, ListCursorsRequest, DeleteCursorRequest);
implement_has_schema!(
    BalancesRequest,
    StatementRequest,
    SealRequest,
    LedgersRequest,
    ListCreditsRequest,
    ReconcileRequest,
    SubscribeRequest,
    GetMetadataRequest,
    GetMetadataDeltaRequest,
    GetLeaderRequest
);

/// The fields of one message type.
pub(super) struct Schema {
    name: String,
    /// By field number.
    fields: Vec<Option<Field>>,
}

struct Field {
    is_repeated: bool,
    message: Option<Schema>,
}

#[derive(Default)]
struct ElementCounts {
    header_count: usize,
    other_count: usize,
}

impl Schema {
    fn load(name: &str) -> Self {
        let files = FileDescriptorSet::decode(FILE_DESCRIPTOR_SET).expect("the build has encoded the descriptors").file;
        let messages: Vec<_> = files.into_iter().flat_map(|file| file.message_type).collect();
        Self::from_descriptors(&messages, name).expect("log.proto defines the message")
    }

    /// Returns `None` if `name` is not that of a message.
    fn from_descriptors(messages: &[DescriptorProto], name: &str) -> Option<Self> {
        let mut fields = Vec::new();
        for field in &messages.iter().find(|message| message.name() == name)?.field {
            let number = field.number() as usize;
            fields.resize_with(fields.len().max(number + 1), || None);
            fields[number] = Some(Field {
                is_repeated: field.label() == prost_types::field_descriptor_proto::Label::Repeated,
                message: Self::from_descriptors(messages, field.type_name().trim_start_matches(".twinlog.v1.")),
            });
        }
        Some(Self { name: name.into(), fields })
    }

    /// Fails if `message` is malformed, has an unknown field at any depth, or has too many elements.
    pub fn check_message(&self, message: &[u8]) -> Result<(), Error> {
        let mut counts = ElementCounts::default();
        self.count_elements(message, &mut counts)?;
        let ElementCounts { header_count, other_count } = counts;
        if other_count > MAX_REQUEST_ELEMENTS {
            return Err(Error::invalid_argument(format!(
                "the request has {other_count} elements, and the limits are {MAX_APPEND_RECORDS} records, \
                 {MAX_CONDITIONS} conditions and {MAX_GET_KEYS} keys"
            )));
        }
        if header_count > MAX_APPEND_RECORDS * MAX_HEADERS {
            return Err(Error::invalid_argument(format!(
                "the request has {header_count} headers, and the limit is {MAX_HEADERS} for each record"
            )));
        }
        Ok(())
    }

    fn count_elements(&self, mut message: &[u8], counts: &mut ElementCounts) -> Result<(), Error> {
        while !message.is_empty() {
            let (number, payload) = read_field(&mut message).map_err(create_decode_error)?;
            let Some(Some(field)) = self.fields.get(number as usize) else {
                return Err(create_unknown_field_error(&self.name, number));
            };
            match &field.message {
                Some(schema) if schema.name == "Header" => counts.header_count += 1,
                _ => counts.other_count += usize::from(field.is_repeated),
            }
            if let Some((schema, payload)) = field.message.as_ref().zip(payload) {
                schema.count_elements(payload, counts)?;
            }
        }
        Ok(())
    }
}

/// Removes the first field from `message`. Returns its number, and its payload if it is length-delimited.
pub(super) fn read_field<'a>(message: &mut &'a [u8]) -> Result<(u32, Option<&'a [u8]>), DecodeError> {
    let (number, wire_type) = decode_key(message)?;
    let mut payload = *message;
    skip_field(wire_type, number, message, DecodeContext::default())?;
    if wire_type != WireType::LengthDelimited {
        return Ok((number, None));
    }
    let payload_bytes = decode_varint(&mut payload)? as usize;
    Ok((number, Some(&payload[..payload_bytes])))
}

pub(super) fn create_unknown_field_error(message_name: &str, number: u32) -> Error {
    let release = env!("CARGO_PKG_VERSION");
    Error::invalid_argument(format!(
        "{message_name} has the field number {number}, which twinlog {release} does not know"
    ))
}

pub(super) fn create_decode_error(error: DecodeError) -> Error {
    Error::invalid_argument(error.to_string())
}
