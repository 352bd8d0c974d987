//! One file of the archive: Parquet with a row for each record, sorted by key and offset.
//!
//! A *block* is a small row group. The *block table* between the last one and the footer has the last key and the checksum
//! of each. So a reader of one key needs neither the footer, which is over ten times as large, nor any other block.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::{parser::parse_message_type, types::SchemaDescriptor};
use prost::Message;
use serde::{Deserialize, Serialize};
use twinlog_proto::v1::Change;
use xxhash_rust::xxh3::xxh3_64;

use super::index::{Bounds, Extent, ExtentSource, FileReference, GroupArchive, Position, RecordId};
use crate::catalog::format_logical_time;
use crate::data_file::column::{ColumnBuilder, ColumnReader};

/// `change` is an encoded `twinlog.v1.Change` without the fields that have columns. `balance` is derived from it.
const SCHEMA: &str = "message twinlog_archive {
    required binary key;
    required int64 record_offset;
    required int64 log_index;
    required int64 timestamp (TIMESTAMP(MILLIS, true));
    required int64 logical_time;
    optional int64 delta;
    optional int64 balance;
    required binary change;
}";
/// Each block costs the file about 700 bytes.
const MIN_BLOCK_BYTES: usize = 32 << 10;
/// A reader of one key reads the table and a block. With the usual compression, those are equally large if a block has the
/// square root of this times the size of all rows.
const BLOCK_SIZE_FACTOR: usize = 200;
/// What the numbers of a row count towards the size of its block.
const ROW_OVERHEAD_BYTES: usize = 24;
/// Bounds a request for consecutive blocks.
const MAX_READ_BYTES: u64 = 512 << 10;

struct PendingRow {
    position: Position,
    /// Of the key in [`FileBuilder::buffer`], which the rest of the change follows.
    start: usize,
    key_bytes: u32,
    change_bytes: u32,
    delta: Option<i64>,
    balance: Option<i64>,
}

impl PendingRow {
    fn get_key_range(&self) -> Range<usize> {
        self.start..self.start + self.key_bytes as usize
    }

    fn get_change_range(&self) -> Range<usize> {
        self.get_key_range().end..self.get_key_range().end + self.change_bytes as usize
    }

    fn get_byte_count(&self) -> usize {
        (self.key_bytes + self.change_bytes) as usize + ROW_OVERHEAD_BYTES
    }
}

/// An element of the block table. The columns of all blocks follow each other without a gap.
#[derive(Serialize, Deserialize)]
struct Block {
    last_key: Vec<u8>,
    last_offset: u64,
    row_count: usize,
    column_sizes: Vec<u64>,
    checksum: [u8; 8],
}

impl Block {
    fn get_byte_count(&self) -> u64 {
        self.column_sizes.iter().sum()
    }
}

/// Collects consecutive records.
#[derive(Default)]
pub(super) struct FileBuilder {
    buffer: Vec<u8>,
    rows: Vec<PendingRow>,
    first_record: Option<RecordId>,
}

impl FileBuilder {
    pub fn add_change(&mut self, log_index: u64, mut change: Change) -> Result<()> {
        let record = change.record.as_mut().context("a change has no record")?;
        self.first_record.get_or_insert_with(|| RecordId::from(&*record));
        let [offset, timestamp, logical_time] =
            [&mut record.offset, &mut record.timestamp, &mut record.logical_time].map(std::mem::take);
        let (key, delta, start) = (std::mem::take(&mut record.key), record.delta.take(), self.buffer.len());
        let balance = delta.and_then(|_| str::from_utf8(&record.value).ok()?.parse().ok());
        self.buffer.extend_from_slice(&key);
        change.encode(&mut self.buffer)?;
        let (key_bytes, change_bytes) = (key.len() as u32, (self.buffer.len() - start - key.len()) as u32);
        let position = Position { offset, log_index, timestamp, logical_time };
        self.rows.push(PendingRow { position, start, key_bytes, change_bytes, delta, balance });
        Ok(())
    }

    /// Returns the contents of the file, and its extent. The same records give the same name and contents.
    pub fn encode_file(self) -> Result<(Bytes, Extent)> {
        let Self { buffer, mut rows, first_record } = self;
        let bounds = Bounds::from_positions(rows.iter().map(|row| row.position)).context("a file has no record")?;
        let offsets = bounds.get_offsets();
        ensure!(
            offsets.end - offsets.start == rows.len() as u64,
            "{} records have the offsets {offsets:?}",
            rows.len()
        );
        let buffer = Bytes::from(buffer);
        rows.sort_unstable_by_key(|row| (&buffer[row.get_key_range()], row.position.offset));
        let total_bytes: usize = rows.iter().map(PendingRow::get_byte_count).sum();
        let max_block_bytes = (total_bytes * BLOCK_SIZE_FACTOR).isqrt().max(MIN_BLOCK_BYTES);
        let schema = Arc::new(parse_message_type(SCHEMA)?);
        let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::new(create_properties()))?;
        let (mut blocks, mut block_bytes) = (Vec::new(), 0);
        let is_last_row = |row: &PendingRow| {
            block_bytes = if block_bytes >= max_block_bytes { 0 } else { block_bytes } + row.get_byte_count();
            block_bytes >= max_block_bytes
        };
        for block_rows in rows.split_inclusive(is_last_row) {
            blocks.push(write_block(&mut writer, &buffer, block_rows)?);
        }
        let (table, table_start) = (postcard::to_stdvec(&blocks)?, writer.bytes_written() as u64);
        writer.write_all(&table)?;
        let contents = Bytes::from(writer.into_inner()?);
        let (checksum, time) = (xxh3_64(&contents), format_logical_time(bounds.min.logical_time));
        let day = time.split('T').next().unwrap_or_default();
        let file = FileReference {
            name: format!("{day}.{:015}.{checksum:016x}.parquet", offsets.start),
            checksum,
            block_table_range: table_start..table_start + table.len() as u64,
            block_table_checksum: xxh3_64(&table),
        };
        Ok((contents, Extent { bounds, first_record, source: ExtentSource::File(file) }))
    }
}

fn get_compression() -> Compression {
    Compression::ZSTD(ZstdLevel::default())
}

fn create_properties() -> WriterProperties {
    let mut builder = WriterProperties::builder()
        .set_compression(get_compression())
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled("key".into(), EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    for name in ["record_offset", "log_index", "timestamp", "logical_time"] {
        builder = builder.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
    }
    builder.build()
}

fn write_block(writer: &mut SerializedFileWriter<Vec<u8>>, buffer: &Bytes, rows: &[PendingRow]) -> Result<Block> {
    let [mut keys, mut changes] = <[ColumnBuilder<ByteArrayType>; 2]>::default();
    let mut numbers = <[ColumnBuilder<Int64Type>; 6]>::default();
    for row in rows {
        keys.push_required(buffer.slice(row.get_key_range()).into());
        let Position { offset, log_index, timestamp, logical_time } = row.position;
        for (column, value) in numbers.iter_mut().zip([offset, log_index, timestamp, logical_time]) {
            column.push_required(value.cast_signed());
        }
        let [.., deltas, balances] = &mut numbers;
        deltas.push_optional(row.delta);
        balances.push_optional(row.balance);
        changes.push_required(buffer.slice(row.get_change_range()).into());
    }
    let start = writer.bytes_written();
    let mut row_group = writer.next_row_group()?;
    keys.write_column(&mut row_group)?;
    numbers.iter().try_for_each(|column| column.write_column(&mut row_group))?;
    changes.write_column(&mut row_group)?;
    let metadata = row_group.close()?;
    writer.flush()?;
    let (last_row, contents) = (rows.last().context("a block has no row")?, &writer.inner()[start..]);
    let block = Block {
        last_key: buffer[last_row.get_key_range()].to_vec(),
        last_offset: last_row.position.offset,
        row_count: rows.len(),
        column_sizes: metadata.columns().iter().map(|column| column.compressed_size() as u64).collect(),
        checksum: xxh3_64(contents).to_le_bytes(),
    };
    ensure!(block.get_byte_count() == contents.len() as u64, "the Parquet writer has put bytes between the columns");
    Ok(block)
}

/// The columns of one block whose checksum matches.
struct BlockColumns<'a> {
    schema: &'a SchemaDescriptor,
    block: &'a Block,
    contents: Bytes,
}

impl BlockColumns<'_> {
    fn read_column<T: DataType>(&self, index: usize) -> Result<ColumnReader<T>> {
        let size = *self.block.column_sizes.get(index).context("a block has too few columns")?;
        let metadata = ColumnChunkMetaData::builder(self.schema.column(index))
            .set_compression(get_compression())
            .set_data_page_offset(self.block.column_sizes[..index].iter().sum::<u64>().cast_signed())
            .set_total_compressed_size(size.cast_signed())
            .build()?;
        let pages = SerializedPageReader::new(Arc::new(self.contents.clone()), &metadata, self.block.row_count, None)?;
        let reader = parquet::column::reader::get_column_reader(self.schema.column(index), Box::new(pages));
        ColumnReader::read_values(reader, self.block.row_count)
    }

    /// Calls `visit` with the key and the position of each row, and a function that decodes its change.
    fn visit_rows(&self, visit: &mut RowVisitor<'_>) -> Result<()> {
        let [keys, changes] = [self.read_column::<ByteArrayType>(0)?, self.read_column(7)?];
        let numbers = (1..=5).map(|index| self.read_column::<Int64Type>(index)).collect::<Result<Vec<_>>>()?;
        for _ in 0..self.block.row_count {
            let take_number = |index: usize| numbers[index].take_required().map(|value| value.cast_unsigned());
            let [offset, log_index, timestamp, logical_time] =
                [take_number(0)?, take_number(1)?, take_number(2)?, take_number(3)?];
            let (key, delta) = (keys.take_required()?.data(), numbers[4].take_optional().copied());
            let encoded_change: &ByteArray = changes.take_required()?;
            visit(key, Position { offset, log_index, timestamp, logical_time }, &|| {
                let mut change = Change::decode(encoded_change.data())?;
                let record = change.record.as_mut().context("a change has no record")?;
                (record.offset, record.timestamp, record.logical_time) = (offset, timestamp, logical_time);
                (record.key, record.delta) = (Bytes::copy_from_slice(key), delta);
                Ok(change)
            })?;
        }
        Ok(())
    }
}

type RowVisitor<'a> = dyn FnMut(&[u8], Position, &dyn Fn() -> Result<Change>) -> Result<()> + Send + 'a;

/// Consecutive blocks of a file, which one request reads.
pub(super) struct BlockRun {
    archive: GroupArchive,
    file_name: String,
    byte_range: Range<u64>,
    blocks: Vec<Block>,
}

impl BlockRun {
    /// Visits the rows in their order. Fails with the file's URL if it is missing or corrupt.
    pub async fn visit_rows(&self, visit: &mut RowVisitor<'_>) -> Result<()> {
        let mut contents = self.archive.read_bytes(&self.file_name, self.byte_range.clone()).await?;
        let schema = SchemaDescriptor::new(Arc::new(parse_message_type(SCHEMA)?));
        let mut visit_block = |block: &Block| {
            let contents = contents.split_to(block.get_byte_count() as usize);
            ensure!(xxh3_64(&contents).to_le_bytes() == block.checksum, "a block does not match its checksum");
            BlockColumns { schema: &schema, block, contents }.visit_rows(visit)
        };
        self.blocks
            .iter()
            .try_for_each(&mut visit_block)
            .with_context(|| self.archive.describe_corruption(&self.file_name))
    }
}

impl GroupArchive {
    fn describe_corruption(&self, file_name: &str) -> String {
        format!("{} is corrupt", self.get_url(file_name))
    }

    async fn read_bytes(&self, file_name: &str, range: Range<u64>) -> Result<Bytes> {
        let contents = self.store.read_range(&self.get_object_name(file_name), Some(range.clone().into())).await?;
        let contents = contents.with_context(|| format!("{} is missing", self.get_url(file_name)))?;
        ensure!(contents.len() as u64 == range.end - range.start, "{} is truncated", self.get_url(file_name));
        Ok(contents)
    }

    /// Returns the blocks of `file` that can have a row in `selection`, which is a key and its offsets, or else all.
    pub async fn find_blocks(
        &self,
        file: &FileReference,
        selection: Option<(&[u8], Range<u64>)>,
    ) -> Result<Vec<BlockRun>> {
        let table = self.read_bytes(&file.name, file.block_table_range.clone()).await?;
        ensure!(
            xxh3_64(&table) == file.block_table_checksum,
            "{}: its block table does not match its checksum",
            self.describe_corruption(&file.name)
        );
        let blocks: Vec<Block> = postcard::from_bytes(&table).with_context(|| self.describe_corruption(&file.name))?;
        let find_block = |row| blocks.partition_point(|block| (&block.last_key[..], block.last_offset) < row);
        let indexes = selection.map_or(0..blocks.len(), |(key, offsets)| {
            find_block((key, offsets.start))..find_block((key, offsets.end.saturating_sub(1))) + 1
        });
        let skipped_bytes: u64 = blocks[indexes.start..].iter().map(Block::get_byte_count).sum();
        let (mut runs, mut start) = (Vec::<BlockRun>::new(), file.block_table_range.start - skipped_bytes);
        for block in blocks.into_iter().take(indexes.end).skip(indexes.start) {
            if runs.last().is_none_or(|run| run.byte_range.end - run.byte_range.start >= MAX_READ_BYTES) {
                let (archive, file_name) = (self.clone(), file.name.clone());
                runs.push(BlockRun { archive, file_name, byte_range: start..start, blocks: Vec::new() });
            }
            let run = runs.last_mut().expect("a run was added");
            start += block.get_byte_count();
            run.byte_range.end = start;
            run.blocks.push(block);
        }
        Ok(runs)
    }

    /// Reads all of `file`, and returns its size if it is intact.
    pub async fn verify_file(&self, file: &FileReference) -> Result<u64> {
        let contents = self.store.read_object(&self.get_object_name(&file.name)).await?;
        let contents = contents.with_context(|| format!("{} is missing", self.get_url(&file.name)))?;
        ensure!(
            xxh3_64(&contents) == file.checksum,
            "{}: its checksum does not match its contents",
            self.describe_corruption(&file.name)
        );
        Ok(contents.len() as u64)
    }
}
