//! Records and reply headers as text and as JSON.

use std::borrow::Cow;
use std::io::{self, Write};
use std::path::Path;
use std::sync::LazyLock;

use base64_simd::STANDARD as BASE64;
use twinlog_client::{Header, Record, ReplyHeader};

/// The format of an export or an import.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum FileFormat {
    /// JSON Lines
    Jsonl,
    /// CSV with a header row
    Csv,
}

impl FileFormat {
    pub fn find_by_extension(path: &Path) -> Option<Self> {
        match path.extension()?.to_ascii_lowercase().to_str()? {
            "csv" => Some(Self::Csv),
            "jsonl" | "ndjson" | "json" => Some(Self::Jsonl),
            _ => None,
        }
    }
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

/// Adds `records` to the array that [`start_json_records`] has opened.
pub fn write_json_elements(
    writer: &mut impl Write,
    header: &ReplyHeader,
    records: &[Record],
    is_array_empty: bool,
) -> io::Result<()> {
    for (index, record) in records.iter().enumerate() {
        if index > 0 || !is_array_empty {
            writer.write_all(b",")?;
        }
        write_json_record(writer, header, record)?;
    }
    Ok(())
}

/// Closes what [`start_json_records`] has opened.
pub const JSON_RECORDS_END: &[u8] = b"]}\n";

/// Writes one JSON object. A key or value that is not UTF-8 is in a field with the suffix `_base64`.
pub fn write_json_record(writer: &mut impl Write, header: &ReplyHeader, record: &Record) -> io::Result<()> {
    start_json_record(writer, header, record)?;
    writer.write_all(b"}")
}

/// Like [`write_json_record`], without the closing brace.
pub fn start_json_record(writer: &mut impl Write, header: &ReplyHeader, record: &Record) -> io::Result<()> {
    write!(writer, r#"{{"group":{},"generation":{},"offset":{}"#, header.group, header.generation, record.offset)?;
    if !record.key.is_empty() {
        write_json_field(writer, "key", &record.key)?;
    }
    if record.tombstone {
        writer.write_all(br#","tombstone":true"#)?;
    } else {
        write_json_field(writer, "value", &record.value)?;
    }
    write_json_attributes(writer, record)
}

/// Writes the timestamp, and each other attribute that is set.
fn write_json_attributes(writer: &mut impl Write, record: &Record) -> io::Result<()> {
    write!(writer, r#","timestamp":{}"#, record.timestamp)?;
    if !record.headers.is_empty() {
        writer.write_all(br#","headers":"#)?;
        write_json_headers(writer, &record.headers)?;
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
    if record.expires {
        writer.write_all(br#","expires":true"#)?;
    }
    if record.last_in_append {
        writer.write_all(br#","last_in_append":true"#)?;
    }
    Ok(())
}

/// Writes a JSON array of objects.
pub fn write_json_headers(writer: &mut impl Write, headers: &[Header]) -> io::Result<()> {
    writer.write_all(b"[")?;
    for (index, header) in headers.iter().enumerate() {
        write!(writer, r#"{}{{"key":"#, if index == 0 { "" } else { "," })?;
        serde_json::to_writer(&mut *writer, &header.key)?;
        write_json_field(writer, "value", &header.value)?;
        writer.write_all(b"}")?;
    }
    writer.write_all(b"]")
}

/// Base64 text needs no escapes, and `serde_json` would spend a third of an export on looking for them.
fn write_json_field(writer: &mut impl Write, name: &str, bytes: &[u8]) -> io::Result<()> {
    match str::from_utf8(bytes) {
        Ok(text) => write!(writer, r#","{name}":"#).and_then(|()| Ok(serde_json::to_writer(writer, text)?)),
        Err(_) => write!(writer, r#","{name}_base64":"{}""#, BASE64.encode_to_string(bytes)),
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

fn print_warning(message: std::fmt::Arguments<'_>) {
    let _closed_stderr = writeln!(io::stderr(), "warning: {message}");
}

/// Writes one JSON object and a line feed.
pub fn write_json_line(writer: &mut impl Write, header: &ReplyHeader, record: &Record) -> io::Result<()> {
    write_json_record(writer, header, record)?;
    writer.write_all(b"\n")
}

/// Writes the offset, the key and the value, separated by tabs, and a line feed.
pub fn write_text_line(writer: &mut impl Write, record: &Record) -> io::Result<()> {
    let value = if record.tombstone { "(tombstone)".into() } else { escape_text(&record.value) };
    writeln!(writer, "{}\t{}\t{value}", record.offset, escape_text(&record.key))
}

/// Returns printable UTF-8 unchanged, and anything else as ASCII with escapes such as `\n` and `\xff`.
pub fn escape_text(bytes: &[u8]) -> Cow<'_, str> {
    match str::from_utf8(bytes) {
        Ok(text) if !text.chars().any(char::is_control) => text.into(),
        _ => {
            static ESCAPES: LazyLock<[String; 256]> =
                LazyLock::new(|| std::array::from_fn(|byte| (byte as u8).escape_ascii().to_string()));
            let escapes = &*ESCAPES;
            let mut text = String::with_capacity(4 * bytes.len());
            text.extend(bytes.iter().map(|&byte| escapes[usize::from(byte)].as_str()));
            text.into()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_escapes_control_characters_and_invalid_utf8() {
        assert_eq!(escape_text("größe \"1\"".as_bytes()), "größe \"1\"");
        assert_eq!(escape_text(b"a\tb\x1b\xff"), r"a\tb\x1b\xff");
    }
}
