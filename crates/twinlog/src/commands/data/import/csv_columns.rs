//! The header row of a CSV input, and the field that each cell below it sets.

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde::de::value::{Error as NameError, StrDeserializer};

use super::fields::{Fields, Flag, Integer};
use crate::commands::data::csv_format::strip_apostrophe;

/// Names the columns of a file that twinlog did not write.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "CSV columns")]
pub struct ColumnArguments {
    /// The column with the key [default: key]
    #[arg(long, value_name = "NAME")]
    key_column: Option<String>,
    /// The column with the value [default: value]
    #[arg(long, value_name = "NAME")]
    value_column: Option<String>,
    /// The column with the opening balance [default: balance]
    #[arg(long, value_name = "NAME")]
    balance_column: Option<String>,
    /// A column that is not imported. Can be repeated
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_columns: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Column {
    Key,
    KeyBase64,
    Value,
    ValueBase64,
    Balance,
    Tombstone,
    Expires,
    Headers,
    Group,
    Offset,
    Timestamp,
    Delta,
    LastInAppend,
    RoutedByKey,
    #[serde(rename = "generation", alias = "writer", alias = "previous_offset")]
    Ignored,
    /// After a separator at the end of each line.
    #[serde(rename = "")]
    Unnamed,
}

fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase().replace([' ', '-'], "_")
}

impl ColumnArguments {
    pub fn is_empty(&self) -> bool {
        self.list_named_columns().next().is_none()
    }

    /// Returns whether `cells` name a column that holds the content of a record.
    pub fn is_header(&self, cells: &[&str]) -> bool {
        let mut columns = cells.iter().filter_map(|name| self.find_column(name));
        columns
            .any(|column| matches!(column, Column::Value | Column::ValueBase64 | Column::Balance | Column::Tombstone))
    }

    fn list_named_columns(&self) -> impl Iterator<Item = (&String, Column)> {
        let renamed = [
            (&self.key_column, Column::Key),
            (&self.value_column, Column::Value),
            (&self.balance_column, Column::Balance),
        ];
        let ignored = self.ignored_columns.iter().map(|name| (name, Column::Ignored));
        renamed.into_iter().filter_map(|(name, column)| Some((name.as_ref()?, column))).chain(ignored)
    }

    fn find_column(&self, name: &str) -> Option<Column> {
        let name = normalize_name(name);
        match self.list_named_columns().find(|(other_name, _)| normalize_name(other_name) == name) {
            Some((_, column)) => Some(column),
            None => Column::deserialize(StrDeserializer::<NameError>::new(&name)).ok(),
        }
    }
}

pub struct CsvHeader {
    names: Vec<String>,
    columns: Vec<Column>,
    /// Only in a file from `export` does an apostrophe mark a cell as text.
    is_exported: bool,
    has_space_after_separator: bool,
}

impl CsvHeader {
    pub fn parse_names(names: &[&str], arguments: &ColumnArguments) -> anyhow::Result<Self> {
        for (expected_name, _) in arguments.list_named_columns() {
            let has_column = names.iter().any(|name| normalize_name(name) == normalize_name(expected_name));
            ensure!(has_column, "the header has no column {expected_name:?}, only {names:?}");
        }
        let mut columns = Vec::new();
        for name in names {
            let column = arguments.find_column(name).with_context(|| {
                format!(
                    "the column {name:?} is unknown: pass it as --key-column, --value-column, --balance-column or \
                     --ignore-column"
                )
            })?;
            let may_repeat = matches!(column, Column::Ignored | Column::Unnamed);
            ensure!(
                may_repeat || !columns.contains(&column),
                "the column {name:?} sets the same field as an earlier one"
            );
            columns.push(column);
        }
        let has_space_after_separator = names.len() > 1 && names[1..].iter().all(|name| name.starts_with(' '));
        let names = names.iter().map(|name| (*name).to_owned()).collect();
        Ok(Self { names, is_exported: columns.contains(&Column::RoutedByKey), columns, has_space_after_separator })
    }

    pub fn convert_row(&self, cells: &[&str]) -> anyhow::Result<Fields> {
        let is_header = cells.iter().map(|cell| cell.trim_start_matches('\u{feff}')).eq(&self.names);
        ensure!(!is_header, "it repeats the header: delete it, or import the files one by one");
        let named_count =
            self.columns.iter().rposition(|column| *column != Column::Unnamed).map_or(0, |index| index + 1);
        ensure!(cells.len() >= named_count, "it has {} cells, but the header has {named_count}", cells.len());
        let mut fields = Fields::default();
        for (index, mut cell) in cells.iter().copied().enumerate() {
            if self.has_space_after_separator && index > 0 {
                ensure!(!cell.starts_with(" \""), "cell {} has a space before its opening quote", index + 1);
                cell = cell.strip_prefix(' ').unwrap_or(cell);
            }
            let column = self.columns.get(index).copied().unwrap_or(Column::Unnamed);
            let cell = if column == Column::Value || self.is_exported { cell } else { cell.trim() };
            if !cell.is_empty() {
                let text = if self.is_exported { strip_apostrophe(cell) } else { cell };
                set_field(&mut fields, column, text).with_context(|| format!("cell {}", index + 1))?;
            }
        }
        // Beside a column of balances, an empty value more likely means that the balance is missing.
        if self.columns.contains(&Column::Value)
            && !self.columns.contains(&Column::Balance)
            && fields.value_base64.is_none()
        {
            fields.value.get_or_insert_default();
        }
        Ok(fields)
    }
}

fn set_field(fields: &mut Fields, column: Column, text: &str) -> anyhow::Result<()> {
    match column {
        Column::Key => fields.key = Some(text.to_owned()),
        Column::KeyBase64 => fields.key_base64 = Some(text.to_owned()),
        Column::Value => fields.value = Some(text.to_owned()),
        Column::ValueBase64 => fields.value_base64 = Some(text.to_owned()),
        Column::Balance => fields.balance = Some(Integer::from_text(text)),
        Column::Tombstone => fields.tombstone = Some(parse_flag(text)?),
        Column::Expires => fields.expires = Some(parse_flag(text)?),
        Column::Headers => fields.headers = serde_json::from_str(text).context("expected a JSON array of headers")?,
        Column::Group => fields.group = Some(Integer::from_text(text)),
        Column::Offset => fields.offset = Some(Integer::from_text(text)),
        Column::Timestamp => fields.timestamp = Some(serde::de::IgnoredAny),
        Column::Delta => fields.delta = Some(Integer::from_text(text)),
        Column::LastInAppend => fields.last_in_append = Some(parse_flag(text)?),
        Column::RoutedByKey => fields.routed_by_key = Some(parse_flag(text)?),
        Column::Ignored => {}
        Column::Unnamed => bail!("its column has no name: put quotes around a value that contains the separator"),
    }
    Ok(())
}

fn parse_flag(text: &str) -> anyhow::Result<Flag> {
    let is_one_of = |spellings: [&str; 4]| spellings.iter().any(|spelling| spelling.eq_ignore_ascii_case(text));
    let is_true = is_one_of(["true", "yes", "1", "1.0"]);
    ensure!(is_true || is_one_of(["false", "no", "0", "0.0"]), "invalid value {text:?}, expected true or false");
    Ok(Flag(is_true))
}
