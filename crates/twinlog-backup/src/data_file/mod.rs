//! One Parquet file: the rows of several groups, and the manifest in its footer.

mod column;
mod rows;

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use prost::Message;

use self::rows::{RowGroupBuilder, SCHEMA};
use crate::checksum::{CHECKSUM_PLACEHOLDER, compute_checksum, set_checksum, verify_checksum};
use crate::item::{GroupItems, Item};
use crate::manifest::{GroupManifest, Manifest};

/// Release 0.5 does not find this key, so it can add no file after one that has an extension.
const MANIFEST_KEY: &str = "twinlog.manifest_2";
const FIRST_VERSION_MANIFEST_KEY: &str = "twinlog.manifest";
const EXTENSION_KEY: &str = "twinlog.manifest_extension";
const CHECKSUM_KEY: &str = "twinlog.checksum";
/// A row group ends after this many bytes of items. A query for one group skips those of other groups.
const ROW_GROUP_BYTES: usize = 2 << 20;
/// One thread decodes about 70 MB/s.
const DECODING_THREAD_COUNT: usize = 4;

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
        let read_value = |key| {
            let mut pairs = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
            let text = pairs.find(|pair| pair.key == key).and_then(|pair| pair.value.as_ref());
            text.map(|text| BASE64_STANDARD.decode(text)).transpose()
        };
        let first_version_bytes = read_value(FIRST_VERSION_MANIFEST_KEY)?;
        let has_first_version = first_version_bytes.is_some();
        let bytes = first_version_bytes.or(read_value(MANIFEST_KEY)?).context("its footer has no manifest")?;
        let manifest = Manifest {
            extension: Message::decode(&read_value(EXTENSION_KEY)?.unwrap_or_default()[..])?,
            ..postcard::from_bytes(&bytes)?
        };
        Ok(Self { manifest, checksum, byte_count, has_first_version, reader })
    }

    pub fn decode_items(&self) -> Result<GroupItems> {
        let row_group_count = self.reader.num_row_groups();
        let range_length = row_group_count.div_ceil(DECODING_THREAD_COUNT).max(1);
        let decode_range = |start: usize| self.decode_row_groups(start..row_group_count.min(start + range_length));
        std::thread::scope(|scope| {
            let starts = (range_length..row_group_count).step_by(range_length);
            let threads = Vec::from_iter(starts.map(|start| scope.spawn(move || decode_range(start))));
            let mut items = decode_range(0)?;
            for thread in threads {
                for (group, list) in thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))? {
                    items.entry(group).or_default().extend(list);
                }
            }
            Ok(items)
        })
    }

    fn decode_row_groups(&self, indexes: Range<usize>) -> Result<GroupItems> {
        let mut items = GroupItems::new();
        for index in indexes {
            rows::decode_items(&*self.reader.get_row_group(index)?, &mut items)?;
        }
        Ok(items)
    }
}

/// Returns the file with `items`, and its checksum.
pub(crate) fn encode_data_file(manifest: &Manifest, items: GroupItems) -> Result<(Bytes, String)> {
    let schema = Arc::new(parse_message_type(SCHEMA)?);
    let output = Vec::with_capacity(items.values().flatten().map(Item::get_byte_count).sum());
    let mut writer = SerializedFileWriter::new(output, schema, Arc::new(create_properties(manifest)?))?;
    let mut items =
        items.into_iter().flat_map(|(group, list)| list.into_iter().map(move |item| (group, item))).peekable();
    let get_labels = |group| {
        manifest.get_group(group).map(GroupManifest::get_row_labels).context("a group is outside the partition")
    };
    let mut recoveries = manifest.extension.first_lost_indexes.iter();
    while items.peek().is_some() || recoveries.len() > 0 {
        let (mut builder, mut byte_count) = (RowGroupBuilder::default(), 0);
        for (&group, &index) in recoveries.by_ref() {
            builder.add_recovery(group, get_labels(group)?, index);
        }
        while let Some((group, item)) = items.next_if(|_| byte_count < ROW_GROUP_BYTES) {
            builder.add_item(group, get_labels(group)?, &item)?;
            byte_count += item.get_byte_count();
        }
        let mut row_group = writer.next_row_group()?;
        builder.write_columns(&mut row_group)?;
        row_group.close()?;
    }
    Ok(set_checksum(writer.into_inner()?))
}

fn create_properties(manifest: &Manifest) -> Result<WriterProperties> {
    let pairs = vec![
        KeyValue::new(MANIFEST_KEY.to_owned(), BASE64_STANDARD.encode(postcard::to_stdvec(manifest)?)),
        KeyValue::new(EXTENSION_KEY.to_owned(), BASE64_STANDARD.encode(manifest.extension.encode_to_vec())),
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
    DataFile::open(set_checksum(bytes.to_vec()).0)?.decode_items()
}
