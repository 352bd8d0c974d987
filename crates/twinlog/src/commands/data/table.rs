//! Prints rows as tab-separated text, as CSV or as JSON Lines.

use std::io::{self, BufWriter, StdoutLock, Write};

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::output::{convert_incomplete_output_error, escape_text, open_buffered_stdout, sync_stdout};

/// Selects the format of a table, together with `--json`.
#[derive(clap::Args)]
pub struct TableArguments {
    /// Print CSV. Text that a spreadsheet would take for a formula gets a leading apostrophe
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

#[derive(Clone, Copy)]
pub enum Cell<'a> {
    Empty,
    Number(i128),
    /// Any bytes that users have chosen.
    Text(&'a [u8]),
}

impl<'a> From<&'a str> for Cell<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(text.as_bytes())
    }
}

pub fn create_number_cell(number: impl Into<i128>) -> Cell<'static> {
    Cell::Number(number.into())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TableFormat {
    Text,
    Csv,
    Json,
}

/// Writes its header with the first row, so a command that fails before that prints nothing.
pub struct TableWriter<const N: usize, W = BufWriter<StdoutLock<'static>>> {
    writer: W,
    format: TableFormat,
    columns: [&'static str; N],
    needs_header: bool,
}

impl TableArguments {
    pub fn open_table<const N: usize>(&self, is_json: bool, columns: [&'static str; N]) -> TableWriter<N> {
        let format = match (is_json, self.csv) {
            (true, _) => TableFormat::Json,
            (false, true) => TableFormat::Csv,
            (false, false) => TableFormat::Text,
        };
        TableWriter { writer: open_buffered_stdout(), format, columns, needs_header: !is_json }
    }
}

impl<const N: usize, W: Write> TableWriter<N, W> {
    pub fn write_row(&mut self, cells: [Cell<'_>; N]) -> anyhow::Result<()> {
        let result = if self.format == TableFormat::Json { self.write_object(cells) } else { self.write_line(cells) };
        result.map_err(convert_incomplete_output_error)
    }

    /// Flushes the rows, also to the device of a regular file.
    pub fn finish_table(mut self) -> anyhow::Result<()> {
        self.writer.flush().and_then(|()| sync_stdout()).map_err(convert_incomplete_output_error)
    }

    fn write_line(&mut self, cells: [Cell<'_>; N]) -> io::Result<()> {
        let (separator, line_end) = if self.format == TableFormat::Csv { (",", "\r\n") } else { ("\t", "\n") };
        if std::mem::take(&mut self.needs_header) {
            write!(self.writer, "{}{line_end}", self.columns.join(separator))?;
        }
        for (index, cell) in cells.into_iter().enumerate() {
            match cell {
                Cell::Empty | Cell::Text([]) => {}
                Cell::Number(number) => write!(self.writer, "{number}")?,
                Cell::Text(bytes) if self.format == TableFormat::Csv => write_csv_text(&mut self.writer, bytes)?,
                Cell::Text(bytes) => self.writer.write_all(escape_text(bytes).as_bytes())?,
            }
            self.writer.write_all(if index + 1 < N { separator } else { line_end }.as_bytes())?;
        }
        Ok(())
    }

    /// Omits empty cells. Text that is not UTF-8 is in a field with the suffix `_base64`.
    fn write_object(&mut self, cells: [Cell<'_>; N]) -> io::Result<()> {
        let (writer, mut separator) = (&mut self.writer, "");
        writer.write_all(b"{")?;
        for (name, cell) in self.columns.into_iter().zip(cells) {
            match cell {
                Cell::Empty | Cell::Text([]) => continue,
                Cell::Number(number) => write!(writer, r#"{separator}"{name}":{number}"#)?,
                Cell::Text(bytes) => match str::from_utf8(bytes) {
                    Ok(text) => {
                        write!(writer, r#"{separator}"{name}":"#)?;
                        serde_json::to_writer(&mut *writer, text)?;
                    }
                    Err(_) => write!(writer, r#"{separator}"{name}_base64":"{}""#, BASE64_STANDARD.encode(bytes))?,
                },
            }
            separator = ",";
        }
        writer.write_all(b"}\n")
    }
}

/// A payer chooses the reference that appears in the payee's spreadsheet, so no cell may start a formula. A spreadsheet
/// that splits lines at semicolons also starts a cell after each of those. A leading apostrophe gets another one.
fn write_csv_text(writer: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    writer.write_all(b"\"")?;
    for part in escape_text(bytes).split_inclusive(';') {
        if part
            .trim_start_matches(|character: char| character.is_whitespace() || character == '"')
            .starts_with(['=', '+', '-', '@', '\''])
        {
            writer.write_all(b"'")?;
        }
        for piece in part.split_inclusive('"') {
            writer.write_all(piece.as_bytes())?;
            writer.write_all(if piece.ends_with('"') { b"\"" } else { b"" })?;
        }
    }
    writer.write_all(b"\"")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_row(format: TableFormat, text: &[u8]) -> String {
        let mut table = TableWriter { writer: Vec::new(), format, columns: ["a", "b", "c"], needs_header: false };
        table.write_row([Cell::Text(text), Cell::Empty, Cell::Number(-5)]).unwrap();
        String::from_utf8(table.writer).unwrap()
    }

    #[test]
    fn text_in_csv_is_never_a_formula_or_another_cell() {
        for (text, expected_cell) in [
            ("rent, \"May\"", r#""rent, ""May""""#),
            ("=HYPERLINK(1)", r#""'=HYPERLINK(1)""#),
            (" @sum", r#""' @sum""#),
            ("-1", r#""'-1""#),
            ("'quoted", r#""''quoted""#),
            ("a;+1", r#""a;'+1""#),
            ("\t=1\n", r#""\t=1\n""#),
            ("größe-1", r#""größe-1""#),
        ] {
            assert_eq!(format_row(TableFormat::Csv, text.as_bytes()), format!("{expected_cell},,-5\r\n"));
        }
    }

    #[test]
    fn json_has_the_exact_bytes() {
        assert_eq!(format_row(TableFormat::Json, b"=\"\n"), "{\"a\":\"=\\\"\\n\",\"c\":-5}\n");
        assert_eq!(format_row(TableFormat::Json, b"\xff"), "{\"a_base64\":\"/w==\",\"c\":-5}\n");
    }
}
