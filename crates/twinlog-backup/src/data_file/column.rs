//! The values of one Parquet column in one row group.

use std::cell::Cell;

use anyhow::{Context, Result};
use parquet::data_type::DataType;
use parquet::file::{reader::RowGroupReader, writer::SerializedRowGroupWriter};

/// Collects a required column, an optional one, or a required field of a list's elements.
pub(crate) struct ColumnBuilder<T: DataType> {
    values: Vec<T::T>,
    definition_levels: Vec<i16>,
    repetition_levels: Vec<i16>,
}

impl<T: DataType> Default for ColumnBuilder<T> {
    fn default() -> Self {
        Self { values: Vec::new(), definition_levels: Vec::new(), repetition_levels: Vec::new() }
    }
}

impl<T: DataType> ColumnBuilder<T> {
    pub fn push_required(&mut self, value: T::T) {
        self.values.push(value);
    }

    pub fn push_optional(&mut self, value: Option<T::T>) {
        self.definition_levels.push(value.is_some().into());
        self.values.extend(value);
    }

    pub fn push_list(&mut self, mut elements: impl Iterator<Item = T::T>) {
        self.repetition_levels.push(0);
        self.push_optional(elements.next());
        for element in elements {
            self.repetition_levels.push(1);
            self.push_optional(Some(element));
        }
    }

    /// Writes the values as the next column of `row_group`.
    pub fn write_column(&self, row_group: &mut SerializedRowGroupWriter<'_, Vec<u8>>) -> Result<()> {
        let mut writer = row_group.next_column()?.context("the schema has too few columns")?;
        let definition_levels = Some(&self.definition_levels[..]).filter(|levels| !levels.is_empty());
        let repetition_levels = Some(&self.repetition_levels[..]).filter(|levels| !levels.is_empty());
        writer.typed::<T>().write_batch(&self.values, definition_levels, repetition_levels)?;
        Ok(writer.close()?)
    }
}

/// Lends the values of a [`ColumnBuilder`] in order.
pub(crate) struct ColumnReader<T: DataType> {
    column: ColumnBuilder<T>,
    value_position: Cell<usize>,
    level_position: Cell<usize>,
}

/// An optional column that an older file lacks.
impl<T: DataType> Default for ColumnReader<T> {
    fn default() -> Self {
        Self { column: ColumnBuilder::default(), value_position: Cell::new(0), level_position: Cell::new(0) }
    }
}

impl<T: DataType> ColumnReader<T> {
    pub fn read_column(row_group: &dyn RowGroupReader, column_index: usize) -> Result<Self> {
        Self::read_values(row_group.get_column_reader(column_index)?, row_group.metadata().num_rows() as usize)
            .with_context(|| format!("column {column_index}"))
    }

    pub fn read_values(reader: parquet::column::reader::ColumnReader, row_count: usize) -> Result<Self> {
        let mut reader = T::get_column_reader(reader).context("it has another type")?;
        let mut column = ColumnBuilder::<T>::default();
        let ColumnBuilder { values, definition_levels, repetition_levels } = &mut column;
        reader.read_records(row_count, Some(definition_levels), Some(repetition_levels), values)?;
        Ok(Self { column, ..Self::default() })
    }

    #[inline]
    fn take_value(&self) -> Option<&T::T> {
        self.column.values.get(self.value_position.replace(self.value_position.get() + 1))
    }

    #[inline]
    pub fn take_required(&self) -> Result<&T::T> {
        self.take_value().context("a column has fewer values than its row group has rows")
    }

    #[inline]
    pub fn take_optional(&self) -> Option<&T::T> {
        let level = self.column.definition_levels.get(self.level_position.replace(self.level_position.get() + 1))?;
        if *level > 0 { self.take_value() } else { None }
    }

    #[inline]
    pub fn take_list(&self) -> &[T::T] {
        let start = self.value_position.get();
        self.take_optional();
        while self.column.repetition_levels.get(self.level_position.get()) == Some(&1) {
            self.take_optional();
        }
        self.column.values.get(start..self.value_position.get()).unwrap_or_default()
    }
}
