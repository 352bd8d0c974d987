//! Records and reply headers as text and as JSON.

use std::io::{self, Write};

use anyhow::{Context, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::de::IgnoredAny;
use twinlog_client::{Client, NewRecord, Record, ReplyHeader};
use twinlog_proto::v1::Header;

use super::input_form::describe_foreign_form;
use super::payment_format::{convert_account_to_json, convert_payment_to_json};
use super::transfer_format::{JsonSystemRow, convert_debit_to_json, convert_row_to_json, describe_row};
use crate::output::escape_text;

/// The fields of [`write_json_record`] and of [`ScanSummary`]. Tools with a fixed schema write absent ones as `null`.
#[derive(Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(dead_code, reason = "the ignored fields must be declared")]
struct JsonLine {
    group: Option<serde_json::Number>,
    group_count: Option<serde_json::Number>,
    generation: IgnoredAny,
    offset: Option<serde_json::Number>,
    key: Option<String>,
    key_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
    tombstone: Option<JsonFlag>,
    expires: Option<JsonFlag>,
    headers: Option<Vec<JsonHeader>>,
    timestamp: Option<IgnoredAny>,
    writer: IgnoredAny,
    delta: IgnoredAny,
    previous_offset: IgnoredAny,
    logical_time: IgnoredAny,
    source_group: IgnoredAny,
    sequence: IgnoredAny,
    account: IgnoredAny,
    debit: IgnoredAny,
    payment: IgnoredAny,
    system: Option<Box<JsonSystemRow>>,
    first_in_append: Option<JsonFlag>,
    last_in_append: Option<JsonFlag>,
    trim_offset: Option<serde_json::Number>,
    end_offset: IgnoredAny,
    two_copy_offset: IgnoredAny,
    key_count: Option<serde_json::Number>,
}

/// A boolean. pandas writes it as 0.0 or 1.0 if its column has a `null`.
#[derive(serde::Deserialize)]
#[serde(try_from = "serde_json::Value")]
struct JsonFlag(bool);

impl TryFrom<serde_json::Value> for JsonFlag {
    type Error = String;

    fn try_from(value: serde_json::Value) -> Result<Self, String> {
        match (value.as_bool(), value.as_f64()) {
            (Some(true), _) | (_, Some(1.0)) => Ok(Self(true)),
            (Some(false), _) | (_, Some(0.0)) => Ok(Self(false)),
            _ => Err(format!("invalid value {value}, expected true or false")),
        }
    }
}

/// A record, and what its line says about its origin.
#[derive(Debug)]
pub struct RecordLine {
    /// Empty if `system` is set.
    pub record: NewRecord,
    pub system: Option<Box<JsonSystemRow>>,
    pub group: Option<u64>,
    /// The number of groups in the cluster that the line is from.
    pub group_count: Option<u64>,
    pub offset: Option<u64>,
    pub has_timestamp: bool,
    pub first_in_append: Option<bool>,
    pub last_in_append: Option<bool>,
    /// Set for the trimmed keys of an export that ends at this trim point.
    pub trim_offset: Option<u64>,
}

impl RecordLine {
    /// An export of 0.1.0 does not count. It has neither `timestamp` nor `last_in_append`.
    pub fn is_exported(&self) -> bool {
        self.offset.is_some() && self.has_timestamp
    }
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonHeader {
    key: String,
    value: Option<String>,
    value_base64: Option<String>,
}

/// The line that follows the records of a group in the output of `scan`.
#[derive(serde::Serialize)]
pub struct ScanSummary {
    pub group: u32,
    pub generation: u64,
    pub end_offset: u64,
    pub two_copy_offset: u64,
    pub key_count: u64,
}

/// One line of an export or a scan.
#[derive(Debug)]
pub enum InputLine {
    Record(RecordLine),
    ScanEnd { key_count: u64 },
}

impl InputLine {
    pub fn into_record(self) -> Option<RecordLine> {
        match self {
            Self::Record(line) => Some(line),
            Self::ScanEnd { .. } => None,
        }
    }
}

pub fn parse_json_line(text: &[u8]) -> anyhow::Result<InputLine> {
    if let Some(description) = describe_foreign_form(text) {
        bail!("{description}");
    }
    ensure!(text.starts_with(b"{"), "expected a JSON object in UTF-8");
    let line: JsonLine = serde_json::from_slice(text).map_err(describe_json_error)?;
    let tombstone = line.tombstone.is_some_and(|flag| flag.0);
    let has_content = line.value.is_some() || line.value_base64.is_some() || tombstone;
    ensure!(!has_content || line.system.is_none(), "it has system, and also a value or tombstone");
    if !has_content && line.system.is_none() {
        let key_count = decode_integer("key_count", line.key_count)?;
        return Ok(InputLine::ScanEnd {
            key_count: key_count.context("it has none of value, value_base64 and tombstone")?,
        });
    }
    let headers = line.headers.into_iter().flatten().map(|header| {
        Ok(Header { key: header.key, value: decode_field("a header's value", header.value, header.value_base64)? })
    });
    let record = NewRecord {
        key: decode_field("key", line.key, line.key_base64)?,
        value: decode_field("value", line.value, line.value_base64)?,
        tombstone,
        expires: line.expires.is_some_and(|flag| flag.0),
        headers: headers.collect::<anyhow::Result<_>>()?,
        add: None,
        account: None,
    };
    Ok(InputLine::Record(RecordLine {
        record,
        system: line.system,
        group: decode_integer("group", line.group)?,
        group_count: decode_integer("group_count", line.group_count)?,
        offset: decode_integer("offset", line.offset)?,
        has_timestamp: line.timestamp.is_some(),
        first_in_append: line.first_in_append.map(|flag| flag.0),
        last_in_append: line.last_in_append.map(|flag| flag.0),
        trim_offset: decode_integer("trim_offset", line.trim_offset)?,
    }))
}

/// The parser has seen one line only, so its line number would mislead.
fn describe_json_error(error: serde_json::Error) -> anyhow::Error {
    anyhow::Error::msg(error.to_string().replace(" at line 1 column ", " at column "))
}

/// pandas writes the integers of a column that has a `null` with a decimal point.
fn decode_integer(name: &str, number: Option<serde_json::Number>) -> anyhow::Result<Option<u64>> {
    let Some(number) = number else { return Ok(None) };
    let whole_float = number.as_f64().filter(|value| value.fract() == 0.0 && *value >= 0.0);
    let integer = number.as_u64().or(whole_float.map(|value| value as u64));
    integer.map(Some).with_context(|| format!("{name} is {number}, expected a non-negative integer"))
}

fn decode_field(name: &str, text: Option<String>, base64: Option<String>) -> anyhow::Result<Bytes> {
    match (text, base64) {
        (Some(_), Some(_)) => bail!("{name} and {name}_base64 are both set"),
        (None, Some(base64)) => {
            Ok(BASE64_STANDARD.decode(base64).with_context(|| format!("{name}_base64 is invalid"))?.into())
        }
        (text, None) => Ok(text.unwrap_or_default().into()),
    }
}

/// Returns a JSON object with the fields of `header` and those of the object `fields`.
pub fn create_json_reply(header: &ReplyHeader, mut fields: serde_json::Value) -> serde_json::Value {
    fields["group"] = header.group.into();
    fields["generation"] = header.generation.into();
    fields["term"] = header.term.into();
    fields["subterm"] = header.subterm.into();
    fields["leader_node_id"] = header.leader_node_id.into();
    fields
}

/// Writes [`create_json_reply`] without its closing brace, and opens its array `records`.
pub fn start_json_records(writer: &mut impl Write, header: &ReplyHeader, fields: serde_json::Value) -> io::Result<()> {
    write!(writer, "{},\"records\":[", create_json_reply(header, fields).to_string().trim_end_matches('}'))
}

/// Closes what [`start_json_records`] has opened.
pub const JSON_RECORDS_END: &[u8] = b"]}\n";

/// Writes one JSON object. A key or value that is not UTF-8 is in a field with the suffix `_base64`.
pub fn write_json_record(writer: &mut impl Write, header: &ReplyHeader, record: &Record) -> io::Result<()> {
    start_json_record(writer, header, record)?;
    writer.write_all(b"}")
}

/// Writes [`write_json_record`] without its closing brace.
fn start_json_record(writer: &mut impl Write, header: &ReplyHeader, record: &Record) -> io::Result<()> {
    write!(writer, r#"{{"group":{},"generation":{},"offset":{}"#, header.group, header.generation, record.offset)?;
    if !record.key.is_empty() {
        write_json_field(writer, "key", &record.key)?;
    }
    if record.system.is_some() {
        write!(writer, r#","system":{}"#, convert_row_to_json(record.get_system_row()))?;
    } else if record.tombstone {
        writer.write_all(br#","tombstone":true"#)?;
    } else {
        write_json_field(writer, "value", &record.value)?;
    }
    write_json_attributes(writer, record)
}

/// Writes the timestamp, and each other attribute that is set.
fn write_json_attributes(writer: &mut impl Write, record: &Record) -> io::Result<()> {
    write!(writer, r#","timestamp":{}"#, record.timestamp)?;
    if record.logical_time > record.timestamp {
        write!(writer, r#","logical_time":{}"#, record.logical_time)?;
    }
    if !record.headers.is_empty() {
        writer.write_all(br#","headers":["#)?;
        for (index, header) in record.headers.iter().enumerate() {
            write!(writer, r#"{}{{"key":"#, if index == 0 { "" } else { "," })?;
            serde_json::to_writer(&mut *writer, &header.key)?;
            write_json_field(writer, "value", &header.value)?;
            writer.write_all(b"}")?;
        }
        writer.write_all(b"]")?;
    }
    if !record.writer.is_empty() {
        write_json_field(writer, "writer", record.writer.as_bytes())?;
    }
    if let Some(delta) = record.delta {
        write!(writer, r#","delta":{delta}"#)?;
    }
    if let Some(offset) = record.previous_offset {
        write!(writer, r#","previous_offset":{offset}"#)?;
    }
    if let Some(group) = record.source_group {
        write!(writer, r#","source_group":{group},"sequence":{}"#, record.sequence)?;
    }
    if let Some(account) = &record.account {
        write!(writer, r#","account":{}"#, convert_account_to_json(account))?;
    }
    if let Some(debit) = &record.debit {
        write!(writer, r#","debit":{}"#, convert_debit_to_json(debit))?;
    }
    if let Some(payment) = &record.payment {
        write!(writer, r#","payment":{}"#, convert_payment_to_json(payment))?;
    }
    if record.redacted {
        writer.write_all(br#","redacted":true"#)?;
    }
    if record.expires {
        writer.write_all(br#","expires":true"#)?;
    }
    if record.last_in_append {
        writer.write_all(br#","last_in_append":true"#)?;
    }
    Ok(())
}

/// Base64 text needs no escapes, and `serde_json` would spend a third of an export on looking for them.
fn write_json_field(writer: &mut impl Write, name: &str, bytes: &[u8]) -> io::Result<()> {
    match str::from_utf8(bytes) {
        Ok(text) => write!(writer, r#","{name}":"#).and_then(|()| Ok(serde_json::to_writer(writer, text)?)),
        Err(_) => write!(writer, r#","{name}_base64":"{}""#, BASE64_STANDARD.encode(bytes)),
    }
}

/// Warns on standard error that the output, whose first record is at `offset`, lacks the start of that append.
pub fn warn_of_partial_start(offset: u64) {
    print_warning(format_args!("the output starts inside an append, at offset {offset}"));
}

/// Warns on standard error that the output, whose last record is at `offset`, lacks the end of that append.
pub fn warn_of_partial_end(offset: u64) {
    print_warning(format_args!("the output is incomplete: it ends inside an append, after offset {offset}"));
}

pub fn print_warning(message: std::fmt::Arguments<'_>) {
    let _closed_stderr = writeln!(io::stderr(), "warning: {message}");
}

/// The source of the records in a line of JSON Lines, which an import compares with its destination.
#[derive(Clone, Copy, Default)]
pub struct RecordSource {
    pub header: ReplyHeader,
    pub group_count: usize,
}

impl RecordSource {
    /// Describes the records of a reply with `header` that `client` has received.
    pub fn new(client: &Client, header: ReplyHeader) -> Self {
        Self { header, group_count: client.get_metadata().groups.len() }
    }
}

/// Writes [`write_json_line`] without its closing brace and line feed.
fn start_json_line(writer: &mut impl Write, source: &RecordSource, record: &Record) -> io::Result<()> {
    start_json_record(writer, &source.header, record)?;
    write!(writer, r#","group_count":{}"#, source.group_count)
}

/// Writes [`write_json_record`] with `group_count`, and a line feed.
pub fn write_json_line(writer: &mut impl Write, source: &RecordSource, record: &Record) -> io::Result<()> {
    start_json_line(writer, source, record)?;
    writer.write_all(b"}\n")
}

/// Writes [`write_json_line`], with `first_in_append` if the append of `record` has other records.
pub fn write_export_line(
    writer: &mut impl Write,
    source: &RecordSource,
    record: &Record,
    is_first_in_append: bool,
    trim_offset: Option<u64>,
) -> io::Result<()> {
    start_json_line(writer, source, record)?;
    if !(is_first_in_append && record.last_in_append) {
        write!(writer, r#","first_in_append":{is_first_in_append}"#)?;
    }
    if let Some(offset) = trim_offset {
        write!(writer, r#","trim_offset":{offset}"#)?;
    }
    writer.write_all(b"}\n")
}

/// Writes the offset, the key and the value, separated by tabs, and a line feed.
pub fn write_text_line(writer: &mut impl Write, record: &Record) -> io::Result<()> {
    let value = if record.redacted {
        "(redacted)".into()
    } else if let Some(code) = record.payment.as_ref().and_then(|payment| payment.get_decline()) {
        format!("(transfer declined with {})", code.get_short_name()).into()
    } else if record.system.is_some() {
        format!("({})", describe_row(record.get_system_row())).into()
    } else if record.tombstone {
        "(tombstone)".into()
    } else {
        escape_text(&record.value)
    };
    writeln!(writer, "{}\t{}\t{value}", record.offset, escape_text(&record.key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_round_trip_preserves_any_bytes() {
        for expected in [
            NewRecord::put("größe", "a \"b\"\n\0"),
            NewRecord::put(vec![0xff, 0], (0..=255).collect::<Vec<u8>>()),
            NewRecord::put("", ""),
            NewRecord::delete("key"),
            NewRecord::put("key", "").with_expiry().with_header("a\"", "text").with_header("b", vec![0xff]),
        ] {
            let NewRecord { key, value, tombstone, expires, headers, .. } = expected.clone();
            let attributes = Record {
                writer: "payments".to_owned(),
                delta: Some(-1),
                previous_offset: Some(0),
                last_in_append: true,
                ..Record::default()
            };
            let record = Record { offset: 9, key, value, tombstone, expires, headers, ..attributes };
            let mut line = Vec::new();
            write_json_line(&mut line, &RecordSource::default(), &record).unwrap();
            assert_eq!(line.iter().filter(|&&byte| byte == b'\n').count(), 1);
            assert_eq!(parse_json_line(&line).unwrap().into_record().unwrap().record, expected);
        }
    }

    #[test]
    fn ambiguous_json_record_is_rejected() {
        for (line, expected_message) in [
            (r#"{"key":"a"}"#, "none of value"),
            (r#"{"value":"a","value_base64":"YQ=="}"#, "both set"),
            (r#"{"value_base64":"?"}"#, "value_base64 is invalid"),
            (r#"{"key":"a","tombstone":"no"}"#, "expected true or false"),
            (r#"{"vaule":"a"}"#, "unknown field `vaule`"),
        ] {
            let message = parse_json_line(line.as_bytes()).unwrap_err().to_string();
            assert!(message.contains(expected_message), "{line}: {message}");
        }
    }
}
