//! Reads the records of a CSV file, as a program or a spreadsheet has saved it.

use anyhow::{Context, bail, ensure};
use twinlog_client::NewRecord;

use super::csv_columns::{ColumnArguments, CsvHeader};
use super::csv_rows::RowParser;
use super::fields::RecordLine;
use super::lines::LineReader;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// A title may take the lines before the header.
const MAX_HEADER_LINE_NUMBER: u64 = 20;
const TOTAL_LABELS: [&str; 6] = ["total", "totals", "total:", "subtotal", "grand total", "sum"];

pub struct CsvReader {
    lines: LineReader,
    parser: RowParser,
    header: CsvHeader,
}

impl CsvReader {
    /// Reads up to the header row, which determines the separator.
    pub fn start(mut lines: LineReader, arguments: &ColumnArguments) -> anyhow::Result<Self> {
        let mut has_title = false;
        while lines.get_line_count() < MAX_HEADER_LINE_NUMBER && lines.peek_line()?.is_some() {
            let (text, position) = lines.consume_line();
            let (is_title, line_number) = (!text.is_empty() && !text.starts_with(b"sep="), position.line_count);
            for separator in SEPARATORS {
                let mut parser = RowParser::new(separator);
                if let Ok(Some(names)) = parser.push_line(lines.get_untrimmed_line())
                    && arguments.is_header(&names)
                {
                    let header = CsvHeader::parse_names(&names, arguments);
                    let header = header.with_context(|| format!("line {line_number} is invalid"))?;
                    if has_title {
                        eprintln!("warning: the lines before the header in line {line_number} are not imported");
                    }
                    return Ok(Self { lines, parser, header });
                }
            }
            has_title |= is_title;
        }
        bail!(
            "the CSV header is missing: lines 1 to {} name no column value, balance or tombstone. For columns with \
             other names, pass --key-column, and --value-column or --balance-column",
            lines.get_line_count()
        )
    }

    /// Returns the next record, or `None` at the end of the input.
    pub fn read_record(&mut self) -> anyhow::Result<Option<RecordLine>> {
        while let Some(text) = self.lines.peek_line()? {
            if text.is_empty() {
                self.lines.consume_line();
                continue;
            }
            let line_number = self.lines.get_line_count() + 1;
            if let Some(line) = self.read_row().with_context(|| format!("line {line_number} is invalid"))? {
                return Ok(Some(line));
            }
        }
        Ok(None)
    }

    /// Returns `None` for a row of empty cells.
    fn read_row(&mut self) -> anyhow::Result<Option<RecordLine>> {
        loop {
            self.lines.peek_line()?.context("a quoted cell has no closing quote")?;
            let (_, position) = self.lines.consume_line();
            let Some(cells) = self.parser.push_line(self.lines.get_untrimmed_line())? else { continue };
            if cells.iter().all(|cell| cell.trim().is_empty()) {
                return Ok(None);
            }
            let line = self.header.convert_row(&cells)?.decode_record(position)?;
            ensure!(
                !line.as_ref().is_some_and(|line| is_total(&line.record)),
                "it looks like a row of totals: delete it, or import an account of that name from JSON Lines"
            );
            return Ok(line);
        }
    }
}

/// As an account, such a row would double the money.
fn is_total(record: &NewRecord) -> bool {
    record.add.is_some() && TOTAL_LABELS.iter().any(|label| label.as_bytes().eq_ignore_ascii_case(&record.key))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_records(text: impl Into<Vec<u8>>) -> anyhow::Result<Vec<NewRecord>> {
        let lines = LineReader::new(std::io::Cursor::new(text.into()));
        let mut reader = CsvReader::start(lines, &ColumnArguments::default())?;
        std::iter::from_fn(|| reader.read_record().transpose()).map(|line| Ok(line?.record)).collect()
    }

    #[test]
    fn every_way_of_saving_a_table_gives_the_same_records() {
        let expected = [NewRecord::add_to_balance("josé", -1200, None), NewRecord::put("b", "'tis")];
        for text in [
            "key,value,balance\njosé,,-1200\nb,'tis,",
            "Accounts,,\r\n# exported today\r\n\r\nKey ,VALUE,Balance\r\n josé ,,-1200.0\r\n,,\r\n  \r\nb,'tis,\r\n",
            "sep=;\rbalance;key;value;\r-1200;josé;;\r;b;'tis;\r",
            "value\tkey\tbalance\n\tjosé\t-1200\n'tis\tb\t\n",
            "\"key\"|\"value\"|\"balance\"\n\"josé\"|\"\"|\"-1200\"\n\"b\"|\"'tis\"|\"\"",
            "key, value, balance\njosé, , -1200\nb, 'tis, \n",
        ] {
            assert_eq!(read_records(text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn quoted_value_is_kept_exactly() {
        let records = read_records("key,value\r\na,\" x,\"\"y\"\"\r\n\r\n\nz\"\r\nb,\r\n").unwrap();
        assert_eq!(records, [NewRecord::put("a", " x,\"y\"\r\n\r\n\nz"), NewRecord::put("b", "")]);
    }

    #[test]
    fn ambiguous_table_is_refused_at_its_line() {
        let cases: [(&[u8], _); 13] = [
            (b"key,balance\r\n\r\na,1.000\r\n", "line 3 is invalid: balance is \"1.000\""),
            (b"key,balance\ra,1\rb,1.2E+12\r", "line 3 is invalid: balance is \"1.2E+12\""),
            (b"key,balance\na,1,200\n", "line 2 is invalid: cell 3: its column has no name"),
            (b"key,balance\na,\n", "line 2 is invalid: it has none of"),
            (b"key,balance\na,1\nTotal,1\n", "line 3 is invalid: it looks like a row of totals"),
            (b"key,value\na,\"1\n2\"\nb,\"3\nc,4\n", "line 4 is invalid: a quoted cell has no closing quote"),
            (b"key,value\na,1\nb", "line 3 is invalid: it has 1 cells"),
            (b"key,value\na,1\nkey,value\n", "line 3 is invalid: it repeats the header"),
            (b"key,value\njos\xe9,1\n", "line 2 is invalid: it is not UTF-8"),
            (b"key, value\na, \"b\"\n", "line 2 is invalid: cell 2 has a space"),
            (b"account,balance\n", "line 1 is invalid: the column \"account\" is unknown"),
            (b"key,value,Value\n", "the same field"),
            (b"a,1\n", "the CSV header is missing"),
        ];
        for (text, expected_message) in cases {
            let message = format!("{:#}", read_records(text).unwrap_err());
            assert!(message.contains(expected_message), "{message}");
        }
    }
}
