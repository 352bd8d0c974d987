//! Records and reply headers as text and as JSON.

use std::borrow::Cow;
use std::io::{self, Write};

use anyhow::{Context, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_client::{NewRecord, Record, ReplyHeader};

/// The JSON form of a record. A key or value that is not UTF-8 is in the `_base64` field instead.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JsonRecord<'a> {
    group: u32,
    generation: u64,
    offset: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    tombstone: bool,
}

impl<'a> JsonRecord<'a> {
    pub fn new(header: &ReplyHeader, record: &'a Record) -> Self {
        let (key, key_base64) = if record.key.is_empty() { (None, None) } else { encode_field(&record.key) };
        let (value, value_base64) = if record.tombstone { (None, None) } else { encode_field(&record.value) };
        let Record { offset, tombstone, .. } = *record;
        Self {
            group: header.group,
            generation: header.generation,
            offset,
            key,
            key_base64,
            value,
            value_base64,
            tombstone,
        }
    }

    /// Returns the record to append. The group, generation and offset are ignored.
    pub fn convert_to_new_record(self) -> anyhow::Result<NewRecord> {
        if self.value.is_none() && self.value_base64.is_none() && !self.tombstone {
            bail!("the record has none of value, value_base64 and tombstone");
        }
        let key = decode_field("key", self.key, self.key_base64)?;
        let value = decode_field("value", self.value, self.value_base64)?;
        Ok(NewRecord { key, value, tombstone: self.tombstone, add: None })
    }
}

fn encode_field(bytes: &[u8]) -> (Option<Cow<'_, str>>, Option<String>) {
    match str::from_utf8(bytes) {
        Ok(text) => (Some(text.into()), None),
        Err(_) => (None, Some(BASE64_STANDARD.encode(bytes))),
    }
}

fn decode_field(name: &str, text: Option<Cow<'_, str>>, base64: Option<String>) -> anyhow::Result<Bytes> {
    match (text, base64) {
        (Some(_), Some(_)) => bail!("{name} and {name}_base64 are both set"),
        (None, Some(base64)) => Ok(BASE64_STANDARD.decode(base64).context(format!("{name}_base64 is invalid"))?.into()),
        (text, None) => Ok(text.unwrap_or_default().into_owned().into()),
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

/// Writes one JSON object and a line feed.
pub fn write_json_line(writer: &mut impl Write, header: &ReplyHeader, record: &Record) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, &JsonRecord::new(header, record))?;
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
        _ => bytes.escape_ascii().to_string().into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_record(line: &str) -> anyhow::Result<NewRecord> {
        serde_json::from_str::<JsonRecord>(line)?.convert_to_new_record()
    }

    #[test]
    fn json_round_trip_preserves_any_bytes() {
        for expected in [
            NewRecord::put("größe", "a \"b\"\n\0"),
            NewRecord::put(vec![0xff, 0], (0..=255).collect::<Vec<u8>>()),
            NewRecord::put("", ""),
            NewRecord::delete("key"),
        ] {
            let NewRecord { key, value, tombstone, .. } = expected.clone();
            let mut line = Vec::new();
            write_json_line(&mut line, &ReplyHeader::default(), &Record { offset: 9, key, value, tombstone }).unwrap();
            assert_eq!(line.iter().filter(|&&byte| byte == b'\n').count(), 1);
            assert_eq!(parse_record(str::from_utf8(&line).unwrap()).unwrap(), expected);
        }
    }

    #[test]
    fn ambiguous_json_record_is_rejected() {
        for (line, expected_message) in [
            (r#"{"key":"a"}"#, "none of value"),
            (r#"{"value":"a","value_base64":"YQ=="}"#, "both set"),
            (r#"{"value_base64":"?"}"#, "value_base64 is invalid"),
            (r#"{"vaule":"a"}"#, "unknown field `vaule`"),
        ] {
            let message = parse_record(line).unwrap_err().to_string();
            assert!(message.contains(expected_message), "{line}: {message}");
        }
    }

    #[test]
    fn text_escapes_control_characters_and_invalid_utf8() {
        assert_eq!(escape_text("größe \"1\"".as_bytes()), "größe \"1\"");
        assert_eq!(escape_text(b"a\tb\x1b\xff"), r"a\tb\x1b\xff");
    }
}
