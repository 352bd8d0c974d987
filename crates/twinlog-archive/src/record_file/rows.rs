//! Converts between commands and rows. Each record has a row, and so has a request without any stored record.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, Int32Type, Int64Type};
use parquet::file::{reader::RowGroupReader, writer::SerializedRowGroupWriter};
use twinlog_proto::{format::FormatVersion, v1::Header};
use twinlog_state_machine::{
    Command, CommandEncoder, CommandHeader, Fingerprint, LoggedChange, RecordRef, RequestId, ResultRef,
    iterate_headers, put_headers,
};

use super::column::{ColumnBuilder, ColumnReader};

pub(super) const SCHEMA: &str = "message records {
    required int32 group;
    required int64 generation;
    optional int64 offset;
    required int64 timestamp (TIMESTAMP(MILLIS, true));
    optional binary key;
    optional binary value;
    required boolean tombstone;
    required boolean expires;
    optional int64 delta;
    optional int64 balance;
    optional int64 previous_offset;
    required group headers (LIST) {
        repeated group list { required group element { required binary key (STRING); required binary value; } }
    }
    optional binary writer (STRING);
    optional binary idempotency_key;
    optional int64 append_offset;
    required int32 append_size;
    optional int64 fingerprint;
    optional binary outcome;
    required int32 format_version;
}";

/// Defines a builder and a reader with the leaf columns of [`SCHEMA`], in its order.
macro_rules! define_columns {
    ($($name:ident: $data_type:ty),* $(,)?) => {
        #[derive(Default)]
        pub(super) struct RowGroupBuilder {
            $($name: ColumnBuilder<$data_type>,)*
        }

        impl RowGroupBuilder {
            pub fn write_columns(&self, row_group: &mut SerializedRowGroupWriter<'_, Vec<u8>>) -> Result<()> {
                $(self.$name.write_column(row_group)?;)*
                Ok(())
            }
        }

        struct RowReader {
            $($name: ColumnReader<$data_type>,)*
        }

        impl RowReader {
            fn read_columns(row_group: &dyn RowGroupReader) -> Result<Self> {
                let mut column_indexes = 0..row_group.num_columns();
                let mut take_index = || column_indexes.next().context("a column is missing");
                Ok(Self { $($name: ColumnReader::read_column(row_group, take_index()?)?,)* })
            }
        }
    };
}

define_columns! {
    group: Int32Type,
    generation: Int64Type,
    offset: Int64Type,
    timestamp: Int64Type,
    key: ByteArrayType,
    value: ByteArrayType,
    tombstone: BoolType,
    expires: BoolType,
    delta: Int64Type,
    balance: Int64Type,
    previous_offset: Int64Type,
    header_keys: ByteArrayType,
    header_values: ByteArrayType,
    writer: ByteArrayType,
    idempotency_key: ByteArrayType,
    append_offset: Int64Type,
    append_size: Int32Type,
    fingerprint: Int64Type,
    outcome: ByteArrayType,
    format_version: Int32Type,
}

impl RowGroupBuilder {
    /// Adds the rows of an append or a refusal. They omit the tag of a producer.
    pub fn add_command(&mut self, group: u32, generation: u64, command: &Bytes) -> Result<()> {
        let (header, offsets, mut records) = match Command::parse(command)? {
            Command::Append { header, records } => (header, Some(records.get_offsets()), Some(records)),
            Command::Refusal { header } => (header, None, None),
            _ => bail!("a command is not an append or a refusal"),
        };
        let mut record = records.as_mut().and_then(Iterator::next);
        // Only the first row has the result.
        let mut result = header.result.filter(|_| header.get_idempotency_key().is_some());
        loop {
            self.group.push_required(group.cast_signed());
            self.generation.push_required(generation.cast_signed());
            self.add_request_fields(command, &header, offsets.clone(), result.take());
            self.add_record_fields(command, record);
            record = records.as_mut().and_then(Iterator::next);
            if record.is_none() {
                return Ok(());
            }
        }
    }

    fn add_request_fields(
        &mut self,
        command: &Bytes,
        header: &CommandHeader<'_>,
        offsets: Option<Range<u64>>,
        result: Option<ResultRef<'_>>,
    ) {
        self.timestamp.push_required(header.timestamp_ms.cast_signed());
        self.writer.push_optional(share_unless_empty(command, header.writer));
        self.idempotency_key.push_optional(header.get_idempotency_key().map(|key| share_bytes(command, key)));
        self.append_offset.push_optional(offsets.as_ref().map(|offsets| offsets.start.cast_signed()));
        self.append_size.push_required(offsets.map_or(0, |offsets| (offsets.end - offsets.start) as i32));
        let fingerprint = result.and_then(|result| result.fingerprint);
        self.fingerprint.push_optional(fingerprint.map(|fingerprint| fingerprint.get_bits().cast_signed()));
        self.outcome.push_optional(result.map(|result| share_bytes(command, result.outcome)));
        self.format_version.push_required(header.format_version.get_number().cast_signed());
    }

    fn add_record_fields(&mut self, command: &Bytes, stored_record: Option<(u64, RecordRef<'_>)>) {
        let (offset, record) = (stored_record.map(|(offset, _)| offset), stored_record.unwrap_or_default().1);
        self.offset.push_optional(offset.map(u64::cast_signed));
        self.key.push_optional(share_unless_empty(command, record.key));
        self.value.push_optional(offset.map(|_| share_bytes(command, record.value)));
        self.tombstone.push_required(record.is_tombstone);
        self.expires.push_required(record.expires);
        self.delta.push_optional(record.change.map(|change| change.delta));
        self.balance.push_optional(record.change.and_then(|_| str::from_utf8(record.value).ok()?.parse().ok()));
        let previous_offset = record.change.and_then(|change| change.previous_offset);
        self.previous_offset.push_optional(previous_offset.map(u64::cast_signed));
        self.header_keys.push_list(iterate_headers(record.headers).map(|(key, _)| share_bytes(command, key)));
        self.header_values.push_list(iterate_headers(record.headers).map(|(_, value)| share_bytes(command, value)));
    }
}

fn share_bytes(command: &Bytes, part: &[u8]) -> ByteArray {
    command.slice_ref(part).into()
}

fn share_unless_empty(command: &Bytes, part: &[u8]) -> Option<ByteArray> {
    (!part.is_empty()).then(|| share_bytes(command, part))
}

fn get_bytes(value: &Option<ByteArray>) -> &[u8] {
    value.as_ref().map_or(&[], ByteArray::data)
}

/// The columns of a row that describe its request.
struct RequestFields {
    group: u32,
    /// `None` for a refusal.
    offsets: Option<Range<u64>>,
    timestamp_ms: u64,
    format_version: u32,
    writer: Option<ByteArray>,
    idempotency_key: Option<ByteArray>,
    fingerprint: Option<Fingerprint>,
    outcome: Option<ByteArray>,
}

/// The columns of a row that describe its record.
struct RecordFields {
    offset: u64,
    key: Option<ByteArray>,
    value: Option<ByteArray>,
    is_tombstone: bool,
    expires: bool,
    change: Option<LoggedChange>,
    headers: Vec<u8>,
}

/// Appends the commands of `row_group` to those of their groups.
pub(super) fn decode_commands(row_group: &dyn RowGroupReader, commands: &mut BTreeMap<u32, Vec<Bytes>>) -> Result<()> {
    let (mut reader, mut encoder) = (RowReader::read_columns(row_group)?, CommandEncoder::default());
    let mut request = reader.take_request_fields()?;
    let mut records = Vec::from_iter(reader.take_record_fields()?);
    let mut add_command = |request: &RequestFields, records: &[RecordFields]| {
        commands.entry(request.group).or_default().push(request.encode_command(&mut encoder, records)?);
        anyhow::Ok(())
    };
    for _ in 1..row_group.metadata().num_rows() {
        let next_request = reader.take_request_fields()?;
        if request.offsets.is_none() || (next_request.group, &next_request.offsets) != (request.group, &request.offsets)
        {
            add_command(&request, &records)?;
            request = next_request;
            records.clear();
        }
        records.extend(reader.take_record_fields()?);
    }
    add_command(&request, &records)
}

impl RowReader {
    fn take_request_fields(&mut self) -> Result<RequestFields> {
        self.generation.take_required()?;
        let append_size = self.append_size.take_required()? as u64;
        Ok(RequestFields {
            group: self.group.take_required()?.cast_unsigned(),
            offsets: self.append_offset.take_optional().map(i64::cast_unsigned).map(|start| start..start + append_size),
            timestamp_ms: self.timestamp.take_required()?.cast_unsigned(),
            format_version: self.format_version.take_required()?.cast_unsigned(),
            writer: self.writer.take_optional(),
            idempotency_key: self.idempotency_key.take_optional(),
            fingerprint: self.fingerprint.take_optional().map(|bits| Fingerprint::from_bits(bits.cast_unsigned())),
            outcome: self.outcome.take_optional(),
        })
    }

    fn take_record_fields(&mut self) -> Result<Option<RecordFields>> {
        let (key, value) = (self.key.take_optional(), self.value.take_optional());
        let (is_tombstone, expires) = (self.tombstone.take_required()?, self.expires.take_required()?);
        self.balance.take_optional();
        let previous_offset = self.previous_offset.take_optional().map(i64::cast_unsigned);
        let change = self.delta.take_optional().map(|delta| LoggedChange { delta, previous_offset });
        let mut headers = Vec::new();
        for (key, value) in self.header_keys.take_list().iter().zip(self.header_values.take_list()) {
            let header = Header { key: key.as_utf8()?.to_owned(), value: Bytes::copy_from_slice(value.data()) };
            put_headers(&mut headers, &[header]);
        }
        let offset = self.offset.take_optional().map(i64::cast_unsigned);
        Ok(offset.map(|offset| RecordFields { offset, key, value, is_tombstone, expires, change, headers }))
    }
}

impl RequestFields {
    fn encode_command(&self, encoder: &mut CommandEncoder, records: &[RecordFields]) -> Result<Bytes> {
        let mut header = CommandHeader::new(FormatVersion::from_stored_number(self.format_version)?, self.timestamp_ms);
        header.writer = get_bytes(&self.writer);
        header.result = self.idempotency_key.as_ref().map(|key| ResultRef {
            request_id: RequestId::IdempotencyKey(key.data()),
            fingerprint: self.fingerprint,
            outcome: get_bytes(&self.outcome),
        });
        let Some(offsets) = self.offsets.clone() else { return Ok(encoder.encode_refusal(header)) };
        let records = records.iter().map(|record| {
            let RecordFields { offset, is_tombstone, expires, change, .. } = *record;
            let (key, value) = (get_bytes(&record.key), get_bytes(&record.value));
            (offset, RecordRef { key, value, is_tombstone, expires, change, headers: &record.headers })
        });
        Ok(encoder.encode_sparse_append(header, offsets, records))
    }
}
