//! Recognizes the common forms of input that are not JSON Lines in UTF-8, and names their conversion.

/// Returns what the input seems to be and how to convert it, unless `line` may be an object of JSON Lines.
pub fn describe_foreign_form(line: &[u8]) -> Option<&'static str> {
    Some(match line {
        [0x1f, 0x8b, ..] => "the input is compressed with gzip; decompress it with `gunzip`",
        [0x28, 0xb5, 0x2f, 0xfd, ..] => "the input is compressed with zstd; decompress it with `unzstd`",
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "the input is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`",
        [b'{' | b'[', 0, ..] => "the input is UTF-16; convert it with `iconv -f UTF-16LE -t UTF-8`",
        [0, b'{' | b'[', ..] => "the input is UTF-16; convert it with `iconv -f UTF-16BE -t UTF-8`",
        [b'[', ..] => "the input is a JSON array; put each element on a line with `jq -c '.[]'`",
        b"{" => "the input is indented JSON; put each object on a line with `jq -c .`",
        [b'{', ..] => return None,
        _ if is_table_row(line) => {
            "the input seems to be CSV; write each row as a JSON object on a line, such as {\"key\":\"K\",\"value\":\"V\"}"
        }
        _ => return None,
    })
}

/// The rest of a broken JSON line also has commas, but has a brace too.
fn is_table_row(line: &[u8]) -> bool {
    str::from_utf8(line).is_ok_and(|text| text.contains([',', ';', '\t']) && !text.contains(['{', '}']))
}

#[cfg(test)]
mod tests {
    use crate::commands::data::record_format::parse_json_line;

    #[test]
    fn error_names_the_form_of_the_input() {
        for (line, expected_text) in [
            (&b"\x1f\x8b\x08\x00"[..], "`gunzip`"),
            (b"\x28\xb5\x2f\xfd\x04", "`unzstd`"),
            (b"\xff\xfe{\0\"\0", "-f UTF-16 "),
            (b"{\0\"\0", "-f UTF-16LE "),
            (b"\0{\0\"", "-f UTF-16BE "),
            (br#"[{"key":"a","value":"1"}]"#, "`jq -c '.[]'`"),
            (b"{", "`jq -c .`"),
            (b"key,value", "CSV"),
            (br#""a","value":"1"}"#, "expected a JSON object in UTF-8"),
        ] {
            let message = parse_json_line(line).unwrap_err().to_string();
            assert!(message.contains(expected_text), "{line:?}: {message}");
        }
    }
}
