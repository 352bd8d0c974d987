//! Records as CSV in which a spreadsheet neither evaluates nor converts any key or value.

use std::io::{self, Write};

use base64_simd::STANDARD as BASE64;
use twinlog_client::{Record, ReplyHeader};

use super::record_format::write_json_headers;

/// Excel reads a file without a byte order mark in a legacy encoding.
pub const CSV_HEADER: &str = "\u{feff}group,generation,offset,key,value,delta,tombstone,expires,headers,timestamp,\
                              writer,previous_offset,last_in_append,routed_by_key,key_base64,value_base64\r\n";
/// A spreadsheet saves a longer number in exponent notation.
const MAX_EXACT_DIGIT_COUNT: usize = 11;
const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// Writes one row with the columns of [`CSV_HEADER`].
pub fn write_csv_row(
    writer: &mut impl Write,
    header: &ReplyHeader,
    record: &Record,
    is_routed_by_key: bool,
) -> io::Result<()> {
    let [key, value] = [&record.key, &record.value].map(|bytes| convert_to_cell_text(bytes));
    write!(writer, "{},{},{}", header.group, header.generation, record.offset)?;
    write_text_cell(writer, key.unwrap_or_default())?;
    write_text_cell(writer, value.unwrap_or_default())?;
    write_number_cell(writer, record.delta)?;
    write!(writer, ",{},{}", record.tombstone, record.expires)?;
    let mut headers = Vec::new();
    if !record.headers.is_empty() {
        write_json_headers(&mut headers, &record.headers)?;
    }
    write_text_cell(writer, &String::from_utf8_lossy(&headers))?;
    write_number_cell(writer, Some(record.timestamp))?;
    write_text_cell(writer, &record.writer)?;
    write_number_cell(writer, record.previous_offset)?;
    write!(writer, ",{},{is_routed_by_key}", record.last_in_append)?;
    for (text, bytes) in [(key, &record.key), (value, &record.value)] {
        let base64 = if text.is_none() { BASE64.encode_to_string(bytes) } else { String::new() };
        write_text_cell(writer, &base64)?;
    }
    writer.write_all(b"\r\n")
}

/// Editors drop control characters and convert line ends, so text that has any is written as Base64.
fn convert_to_cell_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|_| !bytes.iter().any(u8::is_ascii_control))
}

fn write_number_cell(writer: &mut impl Write, number: Option<impl std::fmt::Display>) -> io::Result<()> {
    writer.write_all(b",")?;
    number.map_or(Ok(()), |number| write!(writer, "{number}"))
}

/// Always quotes `text`, because a spreadsheet may split at another separator.
fn write_text_cell(writer: &mut impl Write, text: &str) -> io::Result<()> {
    if text.is_empty() {
        return writer.write_all(b",");
    }
    let prefix = if needs_apostrophe(text) { "'" } else { "" };
    write!(writer, ",\"{prefix}{}\"", text.replace('"', "\"\""))
}

/// Returns the text for which [`write_csv_row`] has written `cell`.
pub fn strip_apostrophe(cell: &str) -> &str {
    cell.strip_prefix('\'').unwrap_or(cell)
}

/// Returns whether a spreadsheet could take `text` for a formula, or for a value that it saves differently.
fn needs_apostrophe(text: &str) -> bool {
    let (word, rest) = text.split_at(text.find(|character: char| !character.is_alphabetic()).unwrap_or(text.len()));
    if word.is_empty() {
        let is_short_number = text.len() <= MAX_EXACT_DIGIT_COUNT && text.bytes().all(|byte| byte.is_ascii_digit());
        return !is_short_number || (text.starts_with('0') && text != "0");
    }
    if rest.trim().is_empty() {
        return word.eq_ignore_ascii_case("true") || word.eq_ignore_ascii_case("false");
    }
    let starts_month = |name: &&str| name.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word));
    word.len() >= 3 && MONTH_NAMES.iter().any(starts_month)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_text_that_a_spreadsheet_would_change_gets_an_apostrophe() {
        let formulas = ["=1+1", "+1", "-50", "@SUM(A1)", " =1", "＝1", "'quoted"];
        let converted = ["007", "1E5", "4111111111111111", "1-2", "1.50", "$5", "(5)", "True", "SEPT2", "mar-1"];
        for text in formulas.into_iter().chain(converted) {
            assert!(needs_apostrophe(text), "{text}");
        }
        for text in ["alice", "größe", "0", "1250", "order/17", "market/1", "may", "a=1"] {
            assert!(!needs_apostrophe(text), "{text}");
        }
    }
}
