//! Converts between items and rows. An item has one row for each record, or else one row.
//!
//! The first row of an item has `internal`. For an append, that is the command without its records and without the
//! fields that have columns, but with its original checksum. So decoding proves that the columns are exact.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, Int32Type, Int64Type};
use parquet::file::{reader::RowGroupReader, writer::SerializedRowGroupWriter};
use prost::Message;
use twinlog_core::{LogIndex, put_prefixed_bytes};
use twinlog_proto::v1::Payment;
use twinlog_state_machine::{
    Command, CommandEncoder, CommandHeader, CreditOrigin, DebitRef, Extension, LoggedChange, RecordRef, RequestId,
    RequestResult, ResultKind, SystemRecord,
};

use super::column::{ColumnBuilder, ColumnReader};
use crate::item::{GroupItems, Item, Payload};

const COMMAND_CHECKSUM_BYTES: usize = 4;
/// The columns before `extension`.
const MIN_COLUMN_COUNT: usize = 29;
const STATE_KIND: &str = "state";
/// The row belongs to no item.
const RECOVERY_KIND: &str = "recovery";

/// The columns from `balance` on, except `extension`, are derived from the others. Files of release 0.6 end before `extension`.
pub(super) const SCHEMA: &str = "message twinlog {
    required int32 group_id;
    required int32 series;
    required int64 generation;
    required int64 log_index;
    required binary kind (STRING);
    optional int64 record_offset;
    optional int64 timestamp (TIMESTAMP(MILLIS, true));
    required int64 logical_time;
    optional binary key;
    optional binary value;
    optional int64 delta;
    optional int64 previous_offset;
    required boolean tombstone;
    required boolean expires;
    required group headers (LIST) {
        repeated group list { required group element { required binary key (STRING); required binary value; } }
    }
    optional binary writer (STRING);
    optional binary idempotency_key;
    optional int32 source_group;
    optional int64 sequence;
    optional binary system_key;
    optional binary system_value;
    optional binary internal;
    optional int64 balance;
    optional binary error_code (STRING);
    optional binary hold_id;
    optional binary account;
    optional int64 amount;
    optional int32 destination_group;
    optional binary extension;
    optional binary payer;
    optional binary reference;
    optional binary account_state (STRING);
    optional int64 account_minimum;
}";

macro_rules! define_columns {
    ($($name:ident: $data_type:ty,)*) => {
        #[derive(Default)]
        pub(super) struct RowGroupBuilder {
            encoder: CommandEncoder,
            $($name: ColumnBuilder<$data_type>,)*
        }

        impl RowGroupBuilder {
            pub fn write_columns(&self, row_group: &mut SerializedRowGroupWriter<'_, Vec<u8>>) -> Result<()> {
                $(self.$name.write_column(row_group)?;)*
                Ok(())
            }
        }

        #[allow(dead_code, reason = "the derived columns are only checked to be readable")]
        struct RowReader {
            $($name: ColumnReader<$data_type>,)*
        }

        impl RowReader {
            fn read_columns(row_group: &dyn RowGroupReader) -> Result<Self> {
                ensure!(row_group.num_columns() >= MIN_COLUMN_COUNT, "the schema has too few columns");
                let mut indexes = 0..row_group.num_columns();
                Ok(Self { $($name: indexes.next().map(|index| ColumnReader::read_column(row_group, index)).transpose()?.unwrap_or_default(),)* })
            }
        }
    };
}

define_columns! {
    group_id: Int32Type,
    series: Int32Type,
    generation: Int64Type,
    log_index: Int64Type,
    kind: ByteArrayType,
    record_offset: Int64Type,
    timestamp: Int64Type,
    logical_time: Int64Type,
    key: ByteArrayType,
    value: ByteArrayType,
    delta: Int64Type,
    previous_offset: Int64Type,
    tombstone: BoolType,
    expires: BoolType,
    header_keys: ByteArrayType,
    header_values: ByteArrayType,
    writer: ByteArrayType,
    idempotency_key: ByteArrayType,
    source_group: Int32Type,
    sequence: Int64Type,
    system_key: ByteArrayType,
    system_value: ByteArrayType,
    internal: ByteArrayType,
    balance: Int64Type,
    error_code: ByteArrayType,
    hold_id: ByteArrayType,
    account: ByteArrayType,
    amount: Int64Type,
    destination_group: Int32Type,
    extension: ByteArrayType,
    payer: ByteArrayType,
    reference: ByteArrayType,
    account_state: ByteArrayType,
    account_minimum: Int64Type,
}

/// What the rows of one item share.
struct ItemFields<'a> {
    group: u32,
    series: u32,
    generation: u64,
    item: &'a Item,
    payload: &'a Bytes,
    header: Option<&'a CommandHeader<'a>>,
    error_code: Option<&'static str>,
    /// The first row takes it.
    internal: Option<Bytes>,
}

impl ItemFields<'_> {
    fn share_bytes(&self, part: &[u8]) -> ByteArray {
        self.payload.slice_ref(part).into()
    }
}

fn share_text(text: &'static str) -> ByteArray {
    Bytes::from_static(text.as_bytes()).into()
}

/// Returns `header` with other values in the fields that have columns.
fn replace_fields<'a>(
    header: CommandHeader<'a>,
    timestamp_ms: u64,
    writer: &'a [u8],
    key: &'a [u8],
) -> CommandHeader<'a> {
    let mut header = CommandHeader { timestamp_ms, writer, ..header };
    if let Some(RequestId::IdempotencyKey(old_key)) = header.result.as_mut().map(|result| &mut result.request_id) {
        *old_key = key;
    }
    header
}

fn find_error_code(refusal: &Command<'_>) -> Option<&'static str> {
    let error = RequestResult::from_command(LogIndex(0), refusal)?.restore_reply().err()?;
    error.code().as_str_name().strip_prefix("ERROR_CODE_")
}

impl RowGroupBuilder {
    pub fn add_item(&mut self, group: u32, (series, generation): (u32, u64), item: &Item) -> Result<()> {
        let (Payload::Command(payload) | Payload::State(payload)) = &item.payload;
        let command = matches!(item.payload, Payload::Command(_)).then(|| Command::parse(payload)).transpose()?;
        let (header, internal) = (command.as_ref().and_then(Command::get_header), Some(payload.clone()));
        let mut fields = ItemFields { group, series, generation, item, payload, header, error_code: None, internal };
        let kind = match command {
            None => STATE_KIND,
            Some(append @ Command::Append { header, records }) => {
                fields.error_code =
                    (header.result_kind == ResultKind::Decline).then(|| find_error_code(&append)).flatten();
                let header = replace_fields(header, 0, &[], &[]);
                let rest = self.encoder.encode_sparse_append(header, records.get_offsets(), std::iter::empty());
                fields.internal =
                    Some([&payload[..COMMAND_CHECKSUM_BYTES], &rest[COMMAND_CHECKSUM_BYTES..]].concat().into());
                records.for_each(|(offset, record)| self.add_row(&mut fields, "record", Some(offset), record));
                "result"
            }
            Some(refusal @ Command::Refusal { .. }) => {
                fields.error_code = find_error_code(&refusal);
                "rejection"
            }
            Some(_) => "maintenance",
        };
        if fields.internal.is_some() {
            self.add_row(&mut fields, kind, None, RecordRef::default());
        }
        Ok(())
    }

    /// Adds a row at `index`, from which a forced recovery has replaced the entries of the group's earlier series.
    pub fn add_recovery(&mut self, group: u32, (series, generation): (u32, u64), index: u64) {
        let (payload, item) = (&Bytes::new(), &Item { index, logical_time: 0, payload: Payload::State(Bytes::new()) });
        let mut fields =
            ItemFields { group, series, generation, item, payload, header: None, error_code: None, internal: None };
        self.add_row(&mut fields, RECOVERY_KIND, None, RecordRef::default());
    }

    fn add_row(&mut self, fields: &mut ItemFields<'_>, kind: &'static str, offset: Option<u64>, record: RecordRef<'_>) {
        self.add_item_columns(fields);
        let is_client_record = offset.is_some() && !record.is_system;
        self.record_offset.push_optional(offset.map(u64::cast_signed));
        self.key.push_optional(is_client_record.then(|| fields.share_bytes(record.key)));
        self.value.push_optional(is_client_record.then(|| fields.share_bytes(record.value)));
        self.delta.push_optional(record.change.map(|change| change.delta));
        self.previous_offset
            .push_optional(record.change.and_then(|change| change.previous_offset).map(u64::cast_signed));
        self.tombstone.push_required(record.is_tombstone);
        self.expires.push_required(record.expires);
        self.header_keys.push_list(record.iterate_headers().map(|(key, _)| fields.share_bytes(key)));
        self.header_values.push_list(record.iterate_headers().map(|(_, value)| fields.share_bytes(value)));
        self.source_group.push_optional(record.origin.map(|origin| origin.source_group.cast_signed()));
        self.sequence.push_optional(record.origin.map(|origin| origin.sequence.cast_signed()));
        let change = record.change.filter(|_| is_client_record);
        self.balance.push_optional(change.and_then(|_| str::from_utf8(record.value).ok()?.parse().ok()));
        let kind = self.add_system_columns(fields, record).unwrap_or(kind);
        self.kind.push_required(share_text(kind));
    }

    fn add_item_columns(&mut self, fields: &mut ItemFields<'_>) {
        self.group_id.push_required(fields.group.cast_signed());
        self.series.push_required(fields.series.cast_signed());
        self.generation.push_required(fields.generation.cast_signed());
        self.log_index.push_required(fields.item.index.cast_signed());
        self.logical_time.push_required(fields.item.logical_time.cast_signed());
        self.timestamp.push_optional(fields.header.map(|header| header.timestamp_ms.cast_signed()));
        let writer = fields.header.map(|header| header.writer).filter(|writer| !writer.is_empty());
        self.writer.push_optional(writer.map(|writer| fields.share_bytes(writer)));
        let idempotency_key = fields.header.and_then(CommandHeader::get_reference);
        self.idempotency_key.push_optional(idempotency_key.map(|key| fields.share_bytes(key)));
        self.error_code.push_optional(fields.error_code.map(share_text));
        self.internal.push_optional(fields.internal.take().map(Into::into));
    }

    /// Returns the kind of `record` if it is a system record.
    fn add_system_columns(&mut self, fields: &ItemFields<'_>, record: RecordRef<'_>) -> Option<&'static str> {
        self.system_key.push_optional(record.is_system.then(|| fields.share_bytes(record.key)));
        self.system_value.push_optional(record.is_system.then(|| fields.share_bytes(record.value)));
        let parsed = record.is_system.then(|| SystemRecord::parse(record.key, record.value, record.is_tombstone));
        let (kind, hold_id, credit, destination_group) = match parsed {
            Some(Ok(SystemRecord::Outbox { destination_group, credit, .. })) => {
                ("outbox", None, Some(credit), Some(destination_group))
            }
            Some(Ok(SystemRecord::Hold { id, hold })) => ("hold", Some(id), Some(hold.credit), None),
            Some(Ok(SystemRecord::ClosedHold { id, hold, has_expired })) => {
                (if has_expired { "expired_hold" } else { "closed_hold" }, Some(id), Some(hold.credit), None)
            }
            Some(Ok(SystemRecord::Decline { .. })) => ("decline", None, None, None),
            _ => ("system", None, None, None),
        };
        let account = Extension::parse(record.extension).unwrap_or_default().account;
        let debit = DebitRef::parse(record.debit).or_else(|| DebitRef::parse(credit?.debit));
        let decline = match parsed {
            Some(Ok(SystemRecord::Decline { payment })) => Payment::decode(fields.payload.slice_ref(payment)).ok(),
            _ => None,
        };
        let mut extension = Vec::new();
        Extension { account, debit: record.debit }.encode(&mut extension);
        self.extension.push_optional((!extension.is_empty()).then(|| extension.into()));
        let declined_payer = decline.as_ref().map(|payment| payment.payer.clone().into());
        self.payer.push_optional(debit.map(|debit| fields.share_bytes(debit.payer)).or(declined_payer));
        self.reference.push_optional(debit.map(|debit| fields.share_bytes(debit.reference)));
        self.account_state
            .push_optional((account != Default::default()).then(|| share_text(account.state.get_short_name())));
        self.account_minimum.push_optional(account.minimum);
        self.hold_id.push_optional(hold_id.map(|id| fields.share_bytes(id)));
        self.account.push_optional(credit.map(|credit| fields.share_bytes(credit.key)));
        self.amount
            .push_optional(credit.map(|credit| credit.amount).or(decline.map(|payment| payment.amount.cast_signed())));
        self.destination_group.push_optional(destination_group.map(u32::cast_signed));
        record.is_system.then_some(kind)
    }
}

/// The values of one row from which its item is decoded.
struct Row<'a> {
    group: u32,
    index: u64,
    logical_time: u64,
    kind: &'a [u8],
    internal: Option<&'a [u8]>,
    timestamp_ms: u64,
    writer: &'a [u8],
    idempotency_key: &'a [u8],
    offset: Option<u64>,
    headers: Vec<u8>,
    /// Without `headers`.
    record: RecordRef<'a>,
}

fn get_bytes(value: Option<&ByteArray>) -> &[u8] {
    value.map_or(&[], ByteArray::data)
}

impl RowReader {
    #[inline]
    fn take_row(&self) -> Result<Row<'_>> {
        let (system_key, system_value) = (self.system_key.take_optional(), self.system_value.take_optional());
        let previous_offset = self.previous_offset.take_optional().map(|offset| offset.cast_unsigned());
        let origin = self.source_group.take_optional().zip(self.sequence.take_optional());
        let extension = get_bytes(self.extension.take_optional());
        let mut headers = Vec::new();
        for (key, value) in self.header_keys.take_list().iter().zip(self.header_values.take_list()) {
            put_prefixed_bytes(&mut headers, key.data());
            put_prefixed_bytes(&mut headers, value.data());
        }
        Ok(Row {
            group: self.group_id.take_required()?.cast_unsigned(),
            index: self.log_index.take_required()?.cast_unsigned(),
            logical_time: self.logical_time.take_required()?.cast_unsigned(),
            kind: self.kind.take_required()?.data(),
            internal: self.internal.take_optional().map(ByteArray::data),
            timestamp_ms: self.timestamp.take_optional().map_or(0, |timestamp| timestamp.cast_unsigned()),
            writer: get_bytes(self.writer.take_optional()),
            idempotency_key: get_bytes(self.idempotency_key.take_optional()),
            offset: self.record_offset.take_optional().map(|offset| offset.cast_unsigned()),
            record: RecordRef {
                key: get_bytes(self.key.take_optional().or(system_key)),
                value: get_bytes(self.value.take_optional().or(system_value)),
                extension: Extension::remove_debit(extension),
                debit: Extension::parse(extension)?.debit,
                is_tombstone: *self.tombstone.take_required()?,
                expires: *self.expires.take_required()?,
                change: self.delta.take_optional().map(|&delta| LoggedChange { delta, previous_offset }),
                is_system: system_key.is_some(),
                origin: origin.map(|(group, sequence)| CreditOrigin {
                    source_group: group.cast_unsigned(),
                    sequence: sequence.cast_unsigned(),
                }),
                headers: &[],
            },
            headers,
        })
    }
}

/// Adds the items of `row_group` to `items`.
pub(super) fn decode_items(row_group: &dyn RowGroupReader, items: &mut GroupItems) -> Result<()> {
    let (reader, mut encoder) = (RowReader::read_columns(row_group)?, CommandEncoder::default());
    let mut finish_item = |rows: &mut Vec<Row<'_>>| {
        if let Some(&Row { group, index, logical_time, .. }) = rows.first() {
            let payload =
                decode_payload(rows, &mut encoder).with_context(|| format!("entry {index} of group {group}"))?;
            items.entry(group).or_default().push(Item { index, logical_time, payload });
        }
        rows.clear();
        Ok(())
    };
    let mut item_rows = Vec::new();
    for _ in 0..row_group.metadata().num_rows() {
        let row = reader.take_row()?;
        if row.internal.is_some() {
            finish_item(&mut item_rows)?;
        }
        if row.kind != RECOVERY_KIND.as_bytes() {
            item_rows.push(row);
        }
    }
    finish_item(&mut item_rows)
}

fn decode_payload(rows: &[Row<'_>], encoder: &mut CommandEncoder) -> Result<Payload> {
    let [first_row @ Row { internal: Some(internal), .. }, ..] = rows else { bail!("its first row is missing") };
    if first_row.kind == STATE_KIND.as_bytes() {
        return Ok(Payload::State(Bytes::copy_from_slice(internal)));
    }
    let Command::Append { header, records } = Command::parse(internal)? else {
        Command::verify(internal)?;
        return Ok(Payload::Command(Bytes::copy_from_slice(internal)));
    };
    let (offsets, writer) = (records.get_offsets(), first_row.writer);
    let header = replace_fields(header, first_row.timestamp_ms, writer, first_row.idempotency_key);
    let records = rows.iter().filter_map(|row| Some((row.offset?, RecordRef { headers: &row.headers, ..row.record })));
    let mut next_offset = offsets.start;
    for (offset, record) in records.clone() {
        let previous_offset = record.change.and_then(|change| change.previous_offset);
        let is_in_order = (next_offset..offsets.end).contains(&offset) && previous_offset < Some(offset);
        ensure!(is_in_order, "record_offset {offset} is out of order");
        next_offset = offset + 1;
    }
    ensure!(writer.is_empty() || header.format_version.get_number() > 1, "format version 1 has no writer");
    let command = encoder.encode_sparse_append(header, offsets, records);
    ensure!(command.starts_with(&internal[..COMMAND_CHECKSUM_BYTES]), "its rows do not match its checksum");
    Ok(Payload::Command(command))
}
