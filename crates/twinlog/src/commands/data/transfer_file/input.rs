//! Reads a whole file of transfers, as spreadsheets save CSV.

use std::collections::HashMap;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use csv::{ReaderBuilder, StringRecord};
use encoding_rs::Encoding;
use jiff::civil::Date;
use twinlog_client::ClusterMetadata;
use twinlog_client::limits::{MAX_HEADER_BYTES, MAX_IDEMPOTENCY_KEY_BYTES, MAX_KEY_BYTES};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use super::fields::{check_name, parse_amount, parse_date};
use super::problems::Problems;
use crate::commands::data::record_format::print_warning;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// A title can precede the header.
const MAX_HEADER_LINE_NUMBER: usize = 50;
/// Leaves space for the names of both headers, and for the date.
const MAX_DESCRIPTION_BYTES: usize = MAX_HEADER_BYTES - 96;
const REQUIRED_COLUMN_COUNT: usize = 4;
const COLUMNS: [&str; 8] = ["id", "from", "to", "amount", "from_group", "to_group", "value_date", "description"];

/// How the cells of a file are written.
#[derive(clap::Args)]
pub struct FormatArguments {
    /// Read amounts in a larger unit: with 2, 12.50 is 1250 cents
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=18))]
    decimal_places: u32,
    /// The form of `value_date`, such as %d/%m/%Y [default: 2027-01-31, 2027/01/31 or 31.01.2027]
    #[arg(long, value_name = "FORMAT")]
    date_format: Option<String>,
    /// The encoding of a file without a byte order mark, such as windows-1252
    #[arg(long, value_name = "NAME", default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
}

fn parse_encoding(label: &str) -> anyhow::Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).context("expected a name such as utf-8 or windows-1252")
}

pub struct Account {
    pub group: u32,
    pub key: Bytes,
}

pub struct Row {
    pub line_number: u64,
    /// The ID of the batch, a colon, and that of the row.
    pub idempotency_key: Bytes,
    /// Indexes of [`TransferFile::accounts`].
    pub payer: usize,
    pub payee: usize,
    pub amount: u64,
    pub value_date: Option<Date>,
    pub description: Box<str>,
}

/// The rows of a valid file.
pub struct TransferFile {
    pub accounts: Vec<Account>,
    pub rows: Vec<Row>,
}

/// The line with the names of the columns.
struct HeaderLine {
    /// The position of its first byte in the text.
    position: usize,
    line_number: u64,
    delimiter: u8,
    /// For each of [`COLUMNS`].
    indexes: [Option<usize>; COLUMNS.len()],
    /// Up to the last one with a name.
    column_count: usize,
    cell_count: usize,
}

fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes())
}

fn find_header(text: &str) -> anyhow::Result<HeaderLine> {
    let (mut position, mut best_match) = (0, (0, 1, Vec::new()));
    for (line, line_number) in text.split_inclusive('\n').take(MAX_HEADER_LINE_NUMBER).zip(1..) {
        for delimiter in DELIMITERS {
            let Some(Ok(cells)) = create_reader(line, delimiter).into_records().next() else { continue };
            let names = Vec::from_iter(cells.iter().map(|cell| cell.trim().to_lowercase().replace([' ', '-'], "_")));
            let indexes = COLUMNS.map(|column| names.iter().position(|name| name == column));
            let missing_columns =
                COLUMNS.iter().zip(indexes).take(REQUIRED_COLUMN_COUNT).filter(|(_, index)| index.is_none());
            let missing_columns = Vec::from_iter(missing_columns.map(|(column, _)| *column));
            if !missing_columns.is_empty() {
                let found_count = REQUIRED_COLUMN_COUNT - missing_columns.len();
                best_match =
                    std::cmp::max_by_key((found_count, line_number, missing_columns), best_match, |other| other.0);
                continue;
            }
            for (index, name) in
                names.iter().enumerate().filter(|(index, name)| !indexes.contains(&Some(*index)) && !name.is_empty())
            {
                ensure!(!COLUMNS.contains(&name.as_str()), "line {line_number}: the column {name} appears twice");
                print_warning(format_args!("the column {:?} is ignored", &cells[index]));
            }
            let column_count = names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
            return Ok(HeaderLine { position, line_number, delimiter, indexes, column_count, cell_count: names.len() });
        }
        position += line.len();
    }
    match best_match {
        (0, ..) => bail!("expected CSV with a header that names the columns id, from, to and amount"),
        (_, line_number, columns) => bail!("line {line_number}: the header lacks the column {}", columns.join(" and ")),
    }
}

struct RowParser<'a> {
    format: &'a FormatArguments,
    metadata: &'a ClusterMetadata,
    batch_id: &'a str,
    header: HeaderLine,
    /// By a hash of the key and the group.
    account_indexes: HashMap<u128, usize, foldhash::fast::RandomState>,
    /// By a hash of 128 bits, so that a lookup reads no ID.
    id_line_numbers: HashMap<u128, u64, foldhash::fast::RandomState>,
    file: TransferFile,
}

impl RowParser<'_> {
    fn add_row(&mut self, cells: &StringRecord, line_number: u64) -> anyhow::Result<()> {
        let is_row = |line: &str| {
            line.bytes().filter(|byte| *byte == self.header.delimiter).count() >= REQUIRED_COLUMN_COUNT - 1
        };
        let has_rows = |cell: &str| cell.split('\n').skip(1).any(is_row);
        ensure!(!cells.iter().any(has_rows), "a quoted cell has the following rows in it: close its quotation mark");
        // An unquoted 1,250.00 adds a cell. It would pay 1 if any surplus or missing cell were tolerated, also an empty one.
        let (cell_count, expected_count) = (cells.len(), self.header.cell_count);
        ensure!(
            cell_count == expected_count,
            "it has {cell_count} cells, but the header has {expected_count}: keep empty cells, and quote one that has the delimiter"
        );
        if let Some(cell) = cells.iter().skip(self.header.column_count).find(|cell| !cell.trim().is_empty()) {
            bail!("the cell {cell:?} follows the last named column: quote a cell that has the delimiter");
        }
        let [id, payer, payee, amount, payer_group, payee_group, date, description] =
            self.header.indexes.map(|index| index.and_then(|index| cells.get(index)).unwrap_or_default().trim());
        let describe_cell = |column: &'static str, cell| move || format!("{column} is {cell:?}");
        check_name(id, MAX_IDEMPOTENCY_KEY_BYTES - self.batch_id.len() - 1).with_context(describe_cell("id", id))?;
        let idempotency_key = Bytes::from([self.batch_id, ":", id].concat());
        let first_line_number = *self.id_line_numbers.entry(xxh3_128(id.as_bytes())).or_insert(line_number);
        ensure!(first_line_number == line_number, "id is {id:?}, as in line {first_line_number}");
        let (payer, payee) =
            (self.add_account("from", payer, payer_group)?, self.add_account("to", payee, payee_group)?);
        ensure!(payer != payee, "from and to are the same account");
        let amount = parse_amount(amount, self.format.decimal_places).with_context(describe_cell("amount", amount))?;
        let value_date = (!date.is_empty()).then(|| parse_date(date, self.format.date_format.as_deref())).transpose();
        let value_date = value_date.with_context(describe_cell("value_date", date))?;
        let byte_count = description.len();
        ensure!(
            byte_count <= MAX_DESCRIPTION_BYTES,
            "description has {byte_count} bytes, and the limit is {MAX_DESCRIPTION_BYTES}"
        );
        self.file.rows.push(Row {
            line_number,
            idempotency_key,
            payer,
            payee,
            amount,
            value_date,
            description: description.into(),
        });
        Ok(())
    }

    /// Returns the index of the account in `column`.
    fn add_account(&mut self, column: &str, key: &str, group: &str) -> anyhow::Result<usize> {
        check_name(key, MAX_KEY_BYTES).with_context(|| format!("{column} is {key:?}"))?;
        let group_count = self.metadata.get_group_count();
        let number = if group.is_empty() { self.metadata.find_group(key.as_bytes()) } else { group.parse().ok() };
        let group = (number.filter(|number| (*number as usize) < group_count))
            .with_context(|| format!("{column}_group is {group:?}, expected a number below {group_count}"))?;
        let accounts = &mut self.file.accounts;
        Ok(*self.account_indexes.entry(xxh3_128_with_seed(key.as_bytes(), group.into())).or_insert_with(|| {
            accounts.push(Account { group, key: Bytes::copy_from_slice(key.as_bytes()) });
            accounts.len() - 1
        }))
    }
}

/// Returns the rows of `bytes`, or an error that names the invalid lines.
pub fn parse_file(
    bytes: &[u8],
    format: &FormatArguments,
    batch_id: &str,
    metadata: &ClusterMetadata,
) -> anyhow::Result<TransferFile> {
    let (text, encoding, has_errors) = format.encoding.decode(bytes);
    let text = if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n").into() } else { text };
    if has_errors {
        let line_number = text.lines().take_while(|line| !line.contains(char::REPLACEMENT_CHARACTER)).count() + 1;
        bail!(
            "line {line_number} is not text in {}: save the file as CSV in UTF-8, or name its --encoding",
            encoding.name()
        );
    }
    let header = find_header(&text)?;
    let (text, first_line_number) = (&text[header.position..], header.line_number);
    let (mut reader, mut cells, mut problems) =
        (create_reader(text, header.delimiter), StringRecord::new(), Problems::default());
    let (account_indexes, id_line_numbers) = Default::default();
    let file = TransferFile { accounts: Vec::new(), rows: Vec::new() };
    let mut parser = RowParser { format, metadata, batch_id, header, account_indexes, id_line_numbers, file };
    reader.read_record(&mut cells)?;
    while reader.read_record(&mut cells)? {
        // The position of a record precedes the empty lines that the reader has skipped.
        let position =
            cells.position().ok_or_else(|| anyhow!("the reader has returned a record without a position"))?;
        let empty_line_count = text[position.byte() as usize..].bytes().take_while(|byte| *byte == b'\n').count();
        let line_number = first_line_number + position.line() - 1 + empty_line_count as u64;
        if !cells.as_slice().trim().is_empty() {
            problems.check_line(line_number, parser.add_row(&cells, line_number));
        }
    }
    problems.require_none()?;
    ensure!(!parser.file.rows.is_empty(), "the file has no row after its header");
    Ok(parser.file)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_bytes(bytes: &[u8]) -> anyhow::Result<Vec<String>> {
        let format = FormatArguments { decimal_places: 2, date_format: None, encoding: encoding_rs::UTF_8 };
        let metadata = ClusterMetadata {
            groups: vec![Default::default()],
            hash_ranges: Some(twinlog_proto::v1::HashRangeMap {
                range_starts: vec![0],
                range_groups: vec![0],
                version: 1,
            }),
            ..Default::default()
        };
        let TransferFile { accounts, rows } = parse_file(bytes, &format, "may", &metadata)?;
        let describe_row = |row: &Row| {
            let fields = [&row.idempotency_key, &accounts[row.payer].key, &accounts[row.payee].key];
            format!(
                "{} {} {}",
                fields.map(|field| String::from_utf8_lossy(field)).join(" "),
                row.value_date.unwrap(),
                row.amount
            )
        };
        Ok(rows.iter().map(describe_row).collect())
    }

    #[test]
    fn files_of_spreadsheets_have_the_same_rows() {
        let unicode_text = "\u{feff}id\tfrom\tto\tamount\tvalue_date\r\n1\ta\tjörg\t1 234,50\t2027-01-31\r\n";
        let files = [
            "id,from,to,amount,value_date\n1,a,jörg,1234.5,2027-01-31".into(),
            "\u{feff}sep=;\r\nPayroll;;\r\n\r\nID;From;To;Amount;Value Date;;\r\n;;;\r\n1;a;jörg;1.234,50;31.01.2027;;\r\n".into(),
            "\"amount\",name,to,from,id,value-date\r\"1,234.50\",\"J\rM\", jörg\u{a0},a,1,2027-01-31\r".into(),
            Vec::from_iter(unicode_text.encode_utf16().flat_map(u16::to_le_bytes)),
        ];
        for file in files {
            assert_eq!(parse_bytes(&file).unwrap(), ["may:1 a jörg 2027-01-31 123450"], "{}", file.escape_ascii());
        }
    }

    #[test]
    fn errors_name_their_lines() {
        for (rows, expected_text) in [
            (&b"1,a,b,5,\r\n\r\n1,a,c,6,"[..], "line 5: id is \"1\", as in line 3"),
            (b"1,a,b,5,\"two\nlines\"\n2,a,b,1.234,", "line 5: amount is \"1.234\": its mark can separate thousands"),
            (b"1,a,b,1,250.00,", "line 3: it has 6 cells, but the header has 5"),
            (b"1,a,b,5\n2,a,b,1,250.00", "line 3: it has 4 cells, but the header has 5"),
            (b"1,a,b,5,\"rent\n2,a,b,6,rent", "line 3: a quoted cell has the following rows"),
            (b"1,a,b,5,\n,,Total,5,", "line 4: id is \"\": it is empty"),
            (b"1.23457E+11,a,b,5,", "line 3: id is \"1.23457E+11\": a spreadsheet has rounded it"),
            (b"1,a,a,5,", "line 3: from and to are the same account"),
            (b"1,a,b,5\n2,a,j\xf6rg,5", "line 4 is not text in UTF-8"),
            (b"", "no row"),
        ] {
            let file = [b"Payroll\nid,from,to,amount,description\n", rows].concat();
            let message = format!("{:#}", parse_bytes(&file).unwrap_err());
            assert!(message.contains(expected_text), "{message}");
        }
        assert_eq!(
            parse_bytes(b"x\nid,from,payee,amount").unwrap_err().to_string(),
            "line 2: the header lacks the column to"
        );
    }
}
