//! The values of one Parquet column in one row group.

use std::vec::IntoIter;

use anyhow::{Context, Result};
use parquet::data_type::DataType;
use parquet::file::{reader::RowGroupReader, writer::SerializedRowGroupWriter};

/// Collects a required column, an optional one, or a required field of a list's elements.
pub(super) struct ColumnBuilder<T: DataType> {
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

/// Returns the values of a [`ColumnBuilder`] in order.
pub(super) struct ColumnReader<T: DataType> {
    values: IntoIter<T::T>,
    definition_levels: IntoIter<i16>,
    repetition_levels: IntoIter<i16>,
}

/// An optional column that an older file lacks.
impl<T: DataType> Default for ColumnReader<T> {
    fn default() -> Self {
        Self {
            values: IntoIter::default(),
            definition_levels: IntoIter::default(),
            repetition_levels: IntoIter::default(),
        }
    }
}

impl<T: DataType> ColumnReader<T> {
    pub fn read_column(row_group: &dyn RowGroupReader, column_index: usize) -> Result<Self> {
        let mut reader = T::get_column_reader(row_group.get_column_reader(column_index)?)
            .with_context(|| format!("column {column_index} has another type"))?;
        let ColumnBuilder::<T> { mut values, mut definition_levels, mut repetition_levels } = ColumnBuilder::default();
        let row_count = row_group.metadata().num_rows() as usize;
        reader.read_records(row_count, Some(&mut definition_levels), Some(&mut repetition_levels), &mut values)?;
        Ok(Self {
            values: values.into_iter(),
            definition_levels: definition_levels.into_iter(),
            repetition_levels: repetition_levels.into_iter(),
        })
    }

    pub fn take_required(&mut self) -> Result<T::T> {
        self.values.next().context("a column has fewer values than its row group has rows")
    }

    pub fn take_optional(&mut self) -> Option<T::T> {
        self.definition_levels.next().filter(|level| *level > 0).and_then(|_| self.values.next())
    }

    pub fn take_list(&mut self) -> Vec<T::T> {
        let mut elements = Vec::new();
        loop {
            self.repetition_levels.next();
            elements.extend(self.take_optional());
            if self.repetition_levels.as_slice().first() != Some(&1) {
                return elements;
            }
        }
    }
}
