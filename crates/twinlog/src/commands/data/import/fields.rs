//! The fields of one record in an input, and their JSON form.

use anyhow::{Context, bail, ensure};
use base64_simd::STANDARD as BASE64;
use bytes::Bytes;
use serde::de::IgnoredAny;
use twinlog_client::limits::{MAX_HEADER_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use twinlog_client::{Header, NewRecord};
use twinlog_proto::v1::BalanceChange;

use super::lines::InputPosition;

/// From here on, a floating-point number may be the rounded value of another integer.
const MIN_INEXACT_FLOAT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// What `export` and `scan` write, and `balance`. Tools with a fixed schema write absent fields as `null`.
#[derive(Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(dead_code, reason = "the ignored fields must be declared")]
pub struct Fields {
    pub key: Option<String>,
    pub key_base64: Option<String>,
    pub value: Option<String>,
    pub value_base64: Option<String>,
    pub balance: Option<Integer>,
    pub tombstone: Option<Flag>,
    pub expires: Option<Flag>,
    pub headers: Option<Vec<JsonHeader>>,
    pub group: Option<Integer>,
    pub offset: Option<Integer>,
    pub timestamp: Option<IgnoredAny>,
    pub delta: Option<Integer>,
    pub last_in_append: Option<Flag>,
    pub routed_by_key: Option<Flag>,
    generation: IgnoredAny,
    writer: IgnoredAny,
    previous_offset: IgnoredAny,
    end_offset: IgnoredAny,
    two_copy_offset: IgnoredAny,
    key_count: Option<IgnoredAny>,
}

/// A boolean. pandas writes it as 0.0 or 1.0 if its column has a `null`.
#[derive(serde::Deserialize)]
#[serde(try_from = "serde_json::Value")]
pub struct Flag(pub bool);

impl TryFrom<serde_json::Value> for Flag {
    type Error = String;

    fn try_from(value: serde_json::Value) -> Result<Self, String> {
        match (value.as_bool(), value.as_f64()) {
            (Some(true), _) | (_, Some(1.0)) => Ok(Self(true)),
            (Some(false), _) | (_, Some(0.0)) => Ok(Self(false)),
            _ => Err(format!("invalid value {value}, expected true or false")),
        }
    }
}

/// An integer as a JSON number or as text. pandas adds a decimal point if its column has a `null`.
#[derive(serde::Deserialize)]
pub struct Integer(serde_json::Value);

impl Integer {
    pub fn from_text(text: &str) -> Self {
        Self(text.parse::<i64>().map_or_else(|_| text.into(), Into::into))
    }

    fn convert_to_i64(&self) -> Option<i64> {
        if let Some(text) = self.0.as_str().map(str::trim) {
            // `1.00` may be an amount in another unit, and `1.000` a thousand.
            return text.strip_suffix(".0").unwrap_or(text).parse().ok();
        }
        let whole_float = self.0.as_f64().filter(|value| value.fract() == 0.0 && value.abs() < MIN_INEXACT_FLOAT);
        self.0.as_i64().or(whole_float.map(|value| value as i64))
    }

    fn decode_unsigned<T: TryFrom<i64>>(self, name: &str) -> anyhow::Result<T> {
        let integer = self.convert_to_i64().and_then(|value| value.try_into().ok());
        integer.with_context(|| format!("{name} is {}, expected a non-negative integer", self.0))
    }

    fn decode_balance(self) -> anyhow::Result<BalanceChange> {
        let expected = "a 64-bit integer in the smallest unit, without separators, such as -1250";
        let delta = self.convert_to_i64().with_context(|| format!("balance is {}, expected {expected}", self.0))?;
        Ok(BalanceChange { delta, minimum: None })
    }
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonHeader {
    key: String,
    value: Option<String>,
    value_base64: Option<String>,
}

/// A record, and what its line says about its origin.
#[derive(Debug)]
pub struct RecordLine {
    /// It has an `add` only if it is an opening balance.
    pub record: NewRecord,
    /// The input up to and including this line.
    pub end: InputPosition,
    pub group: Option<u32>,
    pub offset: Option<u64>,
    /// The change that has resulted in the record's value.
    pub delta: Option<i64>,
    pub has_timestamp: bool,
    pub last_in_append: Option<bool>,
    /// Whether the key selects `group` in the exported log. Only `export --all` and CSV exports say so.
    pub is_routed_by_key: Option<bool>,
}

impl RecordLine {
    /// Returns the size that counts against the limit of an append.
    pub fn get_byte_count(&self) -> usize {
        self.record.key.len() + self.record.value.len() + self.record.get_header_bytes()
    }
}

impl Fields {
    /// Checks the limits here, where the line is known. Returns `None` for the closing line of a scan.
    pub fn decode_record(self, end: InputPosition) -> anyhow::Result<Option<RecordLine>> {
        let tombstone = self.tombstone.is_some_and(|flag| flag.0);
        if self.value.is_none() && self.value_base64.is_none() && self.balance.is_none() && !tombstone {
            ensure!(self.key_count.is_some(), "it has none of value, value_base64, balance and tombstone");
            return Ok(None);
        }
        let headers = self.headers.into_iter().flatten().map(|header| {
            Ok(Header { key: header.key, value: decode_field("a header's value", header.value, header.value_base64)? })
        });
        let record = NewRecord {
            key: decode_field("key", self.key, self.key_base64)?,
            value: decode_field("value", self.value, self.value_base64)?,
            tombstone,
            expires: self.expires.is_some_and(|flag| flag.0),
            headers: headers.collect::<anyhow::Result<_>>()?,
            add: self.balance.map(Integer::decode_balance).transpose()?,
        };
        check_record(&record)?;
        Ok(Some(RecordLine {
            record,
            end,
            group: self.group.map(|group| group.decode_unsigned("group")).transpose()?,
            offset: self.offset.map(|offset| offset.decode_unsigned("offset")).transpose()?,
            delta: self.delta.and_then(|delta| delta.convert_to_i64()),
            has_timestamp: self.timestamp.is_some(),
            last_in_append: self.last_in_append.map(|flag| flag.0),
            is_routed_by_key: self.routed_by_key.map(|flag| flag.0),
        }))
    }
}

fn check_record(record: &NewRecord) -> anyhow::Result<()> {
    if record.add.is_some() {
        ensure!(!record.key.is_empty(), "it has a balance, but no key");
        ensure!(record.value.is_empty() && !record.tombstone, "it has a balance, and also a value or a tombstone");
    }
    let sizes = [
        ("key", record.key.len(), MAX_KEY_BYTES),
        ("value", record.value.len(), MAX_VALUE_BYTES),
        ("header", record.get_header_bytes(), MAX_HEADER_BYTES),
    ];
    for (name, size, limit) in sizes {
        ensure!(size <= limit, "the {name} size in bytes is {size}, which exceeds the limit of {limit}");
    }
    Ok(())
}

/// Parses the line that ends at `end`. Returns `None` for the closing line of a scan.
pub fn parse_json_line(text: &[u8], end: InputPosition) -> anyhow::Result<Option<RecordLine>> {
    let parse_line = || {
        let text = str::from_utf8(text).ok().filter(|text| text.starts_with('{'));
        let text = text.context("expected a JSON object in UTF-8 on each line")?;
        serde_json::from_str::<Fields>(text).map_err(describe_json_error)?.decode_record(end)
    };
    parse_line().with_context(|| format!("line {} is invalid", end.line_count))
}

/// The parser has seen one line only, so its line number would mislead.
fn describe_json_error(error: serde_json::Error) -> anyhow::Error {
    anyhow::Error::msg(error.to_string().replace(" at line 1 column ", " at column "))
}

fn decode_field(name: &str, text: Option<String>, base64: Option<String>) -> anyhow::Result<Bytes> {
    match (text, base64) {
        (Some(_), Some(_)) => bail!("{name} and {name}_base64 are both set"),
        (None, Some(base64)) => {
            Ok(BASE64.decode_to_vec(base64).ok().with_context(|| format!("{name}_base64 is invalid"))?.into())
        }
        (text, None) => Ok(text.unwrap_or_default().into()),
    }
}

#[cfg(test)]
mod tests {
    use twinlog_client::{Record, ReplyHeader};

    use super::*;
    use crate::commands::data::record_format::write_json_line;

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
            write_json_line(&mut line, &ReplyHeader::default(), &record).unwrap();
            assert_eq!(line.iter().filter(|&&byte| byte == b'\n').count(), 1);
            assert_eq!(parse_json_line(&line, InputPosition::default()).unwrap().unwrap().record, expected);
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
            let message = format!("{:#}", parse_json_line(line.as_bytes(), InputPosition::default()).unwrap_err());
            assert!(message.contains(expected_message), "{line}: {message}");
        }
    }
}
