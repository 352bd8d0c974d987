//! One Parquet file: the rows of several groups, and the manifest in its footer.

pub(crate) mod column;
mod rows;

use std::ops::Range;
use std::panic::resume_unwind;
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::writer::ColumnCloseResult;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, KeyValue, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::statistics::Statistics;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use self::rows::{RowGroupBuilder, SCHEMA};
use crate::checksum::{CHECKSUM_PLACEHOLDER, compute_checksum, set_checksum, verify_checksum};
use crate::item::{GroupItems, Item};
use crate::manifest::{GroupManifest, Manifest};

/// Release 0.5 does not find this key, so it can add no file after one that has an extension.
const MANIFEST_KEY: &str = "twinlog.manifest_2";
const FIRST_VERSION_MANIFEST_KEY: &str = "twinlog.manifest";
const EXTENSION_KEY: &str = "twinlog.manifest_extension";
/// That of the texts of the manifest and its extension, for a reader of only the footer. Release 0.6 does not write it.
const MANIFEST_CHECKSUM_KEY: &str = "twinlog.manifest_checksum";
const CHECKSUM_KEY: &str = "twinlog.checksum";
/// A row group ends after this many bytes of items. A query for one group skips those of other groups.
const ROW_GROUP_BYTES: usize = 2 << 20;
/// For each file. One thread encodes or decodes about 70 MB/s.
const THREAD_COUNT: usize = 4;

/// A file whose checksum matches.
pub(crate) struct DataFile {
    pub manifest: Manifest,
    pub checksum: String,
    pub byte_count: u64,
    pub has_first_version: bool,
    reader: SerializedFileReader<Bytes>,
}

impl DataFile {
    pub fn open(contents: Bytes) -> Result<Self> {
        let (checksum, byte_count) = (verify_checksum(&contents)?, contents.len() as u64);
        let reader = SerializedFileReader::new(contents)?;
        let read_value = |key| find_footer_value(reader.metadata(), key);
        let has_first_version = read_value(FIRST_VERSION_MANIFEST_KEY).is_some();
        let text = read_value(FIRST_VERSION_MANIFEST_KEY).or(read_value(MANIFEST_KEY));
        let manifest = decode_manifest(
            text.context("its footer has no manifest")?,
            read_value(EXTENSION_KEY).unwrap_or_default(),
        )?;
        Ok(Self { manifest, checksum, byte_count, has_first_version, reader })
    }

    /// Returns the items of `groups`.
    pub fn decode_items(&self, groups: Range<u32>) -> Result<GroupItems> {
        let may_have_groups = |row_group: &RowGroupMetaData| match row_group.columns().first()?.statistics()? {
            Statistics::Int32(ids) => {
                Some(ids.min_opt()?.cast_unsigned() < groups.end && ids.max_opt()?.cast_unsigned() >= groups.start)
            }
            _ => None,
        };
        let row_groups = self.reader.metadata().row_groups().iter().enumerate();
        let indexes =
            row_groups.filter(|(_, row_group)| may_have_groups(row_group) != Some(false)).map(|(index, _)| index);
        let mut items = GroupItems::new();
        for part in map_chunks(&Vec::from_iter(indexes), |indexes| self.decode_row_groups(indexes))? {
            for (group, mut list) in part.into_iter().filter(|(group, _)| groups.contains(group)) {
                items.entry(group).or_default().append(&mut list);
            }
        }
        Ok(items)
    }

    fn decode_row_groups(&self, indexes: &[usize]) -> Result<GroupItems> {
        let mut items = GroupItems::new();
        for index in indexes {
            rows::decode_items(&*self.reader.get_row_group(*index)?, &mut items)?;
        }
        Ok(items)
    }
}

fn find_footer_value<'a>(metadata: &'a ParquetMetaData, key: &str) -> Option<&'a str> {
    metadata.file_metadata().key_value_metadata()?.iter().find(|pair| pair.key == key)?.value.as_deref()
}

fn compute_manifest_checksum(text: &str, extension_text: &str) -> String {
    format!("{:016x}", xxh3_64(format!("{text} {extension_text}").as_bytes()))
}

/// Returns the size of the footer of a file that ends with `suffix`.
pub(crate) fn get_footer_bytes(suffix: &[u8]) -> Option<usize> {
    Some(FooterTail::try_new(suffix.last_chunk()?).ok()?.metadata_length() + FOOTER_SIZE)
}

/// Returns the manifest of a file that ends with `suffix`, if that has the whole footer, and a checksum that matches.
pub(crate) fn decode_footer(suffix: &[u8]) -> Option<Manifest> {
    let footer = suffix.get(suffix.len().checked_sub(get_footer_bytes(suffix)?)?..suffix.len() - FOOTER_SIZE)?;
    let metadata = ParquetMetaDataReader::decode_metadata(footer).ok()?;
    let [text, extension_text, checksum] =
        [MANIFEST_KEY, EXTENSION_KEY, MANIFEST_CHECKSUM_KEY].map(|key| find_footer_value(&metadata, key));
    let is_intact = checksum? == compute_manifest_checksum(text?, extension_text?);
    is_intact.then(|| decode_manifest(text?, extension_text?).ok())?
}

/// Applies `convert` to consecutive chunks of `inputs` in parallel. A single input needs no thread.
fn map_chunks<T: Sync, R: Send>(inputs: &[T], convert: impl Fn(&[T]) -> Result<R> + Sync) -> Result<Vec<R>> {
    let mut chunks = inputs.chunks(inputs.len().div_ceil(THREAD_COUNT).max(1));
    let (first_chunk, convert) = (chunks.next(), &convert);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(move || convert(chunk))));
        let first_result = first_chunk.map(convert);
        let results = threads.into_iter().map(|thread| thread.join().unwrap_or_else(|payload| resume_unwind(payload)));
        first_result.into_iter().chain(results).collect()
    })
}

/// Returns the texts of `manifest` and of its extension.
pub(crate) fn encode_manifest(manifest: &Manifest) -> Result<[String; 2]> {
    Ok([postcard::to_stdvec(manifest)?, manifest.extension.encode_to_vec()].map(|bytes| BASE64_STANDARD.encode(bytes)))
}

pub(crate) fn decode_manifest(text: &str, extension_text: &str) -> Result<Manifest> {
    let extension = Message::decode(&BASE64_STANDARD.decode(extension_text)?[..])?;
    Ok(Manifest { extension, ..postcard::from_bytes(&BASE64_STANDARD.decode(text)?)? })
}

/// The contents of one row group.
#[derive(Default)]
struct RowGroupItems<'a> {
    /// A group, and its first lost index.
    recoveries: Vec<(u32, u64)>,
    items: Vec<(u32, &'a Item)>,
    byte_count: usize,
}

/// Returns the file with `items`, and its checksum.
pub(crate) fn encode_data_file(manifest: &Manifest, items: GroupItems) -> Result<(Bytes, String)> {
    let recoveries =
        Vec::from_iter(manifest.extension.first_lost_indexes.iter().map(|(group, index)| (*group, *index)));
    let mut row_groups =
        Vec::from_iter((!recoveries.is_empty()).then(|| RowGroupItems { recoveries, ..Default::default() }));
    for (group, item) in items.iter().flat_map(|(group, list)| list.iter().map(|item| (*group, item))) {
        if row_groups.last().is_none_or(|last| last.byte_count >= ROW_GROUP_BYTES) {
            row_groups.push(RowGroupItems::default());
        }
        let row_group = row_groups.last_mut().expect("a row group was added");
        row_group.items.push((group, item));
        row_group.byte_count += item.get_byte_count();
    }
    let parts = map_chunks(&row_groups, |row_groups| encode_row_groups(manifest, row_groups))?;
    drop(row_groups);
    drop(items);
    let mut writer = create_writer(manifest, parts.iter().map(|(contents, _)| contents.len()).sum())?;
    for (contents, row_groups) in parts {
        for source in row_groups {
            let mut row_group = writer.next_row_group()?;
            for metadata in source.columns().iter().cloned() {
                let (bytes_written, rows_written) = (metadata.compressed_size() as u64, source.num_rows() as u64);
                let (bloom_filter, column_index, offset_index) = (None, None, None);
                let column = ColumnCloseResult {
                    bytes_written,
                    rows_written,
                    metadata,
                    bloom_filter,
                    column_index,
                    offset_index,
                };
                row_group.append_column(&contents, column)?;
            }
            row_group.close()?;
        }
    }
    Ok(set_checksum(writer.into_inner()?))
}

/// Returns a file with only `row_groups`, and where they are in it.
fn encode_row_groups(manifest: &Manifest, row_groups: &[RowGroupItems<'_>]) -> Result<(Bytes, Vec<RowGroupMetaData>)> {
    let mut writer = create_writer(manifest, row_groups.iter().map(|row_group| row_group.byte_count).sum())?;
    let get_labels = |group| {
        manifest.get_group(group).map(GroupManifest::get_row_labels).context("a group is outside the partition")
    };
    for RowGroupItems { recoveries, items, .. } in row_groups {
        let mut builder = RowGroupBuilder::default();
        for &(group, index) in recoveries {
            builder.add_recovery(group, get_labels(group)?, index);
        }
        for &(group, item) in items {
            builder.add_item(group, get_labels(group)?, item)?;
        }
        let mut row_group = writer.next_row_group()?;
        builder.write_columns(&mut row_group)?;
        row_group.close()?;
    }
    let metadata = writer.flushed_row_groups().to_vec();
    Ok((writer.into_inner()?.into(), metadata))
}

fn create_writer(manifest: &Manifest, capacity: usize) -> Result<SerializedFileWriter<Vec<u8>>> {
    let (schema, properties) = (Arc::new(parse_message_type(SCHEMA)?), Arc::new(create_properties(manifest)?));
    Ok(SerializedFileWriter::new(Vec::with_capacity(capacity), schema, properties)?)
}

fn create_properties(manifest: &Manifest) -> Result<WriterProperties> {
    let [text, extension_text] = encode_manifest(manifest)?;
    let pairs = vec![
        KeyValue::new(MANIFEST_CHECKSUM_KEY.to_owned(), compute_manifest_checksum(&text, &extension_text)),
        KeyValue::new(MANIFEST_KEY.to_owned(), text),
        KeyValue::new(EXTENSION_KEY.to_owned(), extension_text),
        KeyValue::new(CHECKSUM_KEY.to_owned(), CHECKSUM_PLACEHOLDER.to_owned()),
    ];
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_key_value_metadata(Some(pairs));
    for name in ["group_id", "series", "generation", "log_index", "record_offset", "timestamp", "logical_time"] {
        builder = builder
            .set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk)
            .set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
    }
    Ok(builder.build())
}

/// Decodes `bytes` as a data file whose checksum matches, since a fuzzer cannot guess one.
pub fn decode_data_file_bytes(bytes: &[u8]) -> Result<GroupItems> {
    compute_checksum(bytes).context("the file has no checksum")?;
    DataFile::open(set_checksum(bytes.to_vec()).0)?.decode_items(0..u32::MAX)
}
