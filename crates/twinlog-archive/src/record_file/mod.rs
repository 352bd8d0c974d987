//! One Parquet file: the rows of several groups, and their manifests in its footer.

mod column;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use self::rows::{RowGroupBuilder, SCHEMA};
use crate::manifest::{Manifest, encode_document, set_checksum, verify_checksum};

const MANIFEST_KEY: &str = "twinlog.manifest";
/// A row group ends after this many bytes of commands. A query for one group skips those of other groups.
const ROW_GROUP_BYTES: usize = 2 << 20;

/// The appends and refusals of each group, in log order.
pub(crate) type GroupCommands = BTreeMap<u32, Vec<Bytes>>;

/// A file whose checksum matches.
pub(crate) struct RecordFile {
    pub manifest: Manifest,
    pub byte_count: u64,
    reader: SerializedFileReader<Bytes>,
}

impl RecordFile {
    pub fn open(contents: Bytes) -> Result<Self> {
        verify_checksum(&contents)?;
        let byte_count = contents.len() as u64;
        let reader = SerializedFileReader::new(contents)?;
        let mut pairs = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let text = pairs.find(|pair| pair.key == MANIFEST_KEY).and_then(|pair| pair.value.as_ref());
        let manifest = serde_json::from_str(text.context("its footer has no manifest")?)?;
        Ok(Self { manifest, byte_count, reader })
    }

    /// Frees the contents.
    pub fn into_manifest(self) -> Manifest {
        self.manifest
    }

    pub fn decode_commands(&self) -> Result<GroupCommands> {
        let mut commands = GroupCommands::new();
        for index in 0..self.reader.num_row_groups() {
            rows::decode_commands(&*self.reader.get_row_group(index)?, &mut commands)?;
        }
        Ok(commands)
    }
}

/// Returns the file with `commands`, whose groups are all in `manifest`.
pub(crate) fn encode_record_file(manifest: &Manifest, commands: GroupCommands) -> Result<Bytes> {
    let schema = Arc::new(parse_message_type(SCHEMA)?);
    let output = Vec::with_capacity(commands.values().flatten().map(Bytes::len).sum());
    let mut writer = SerializedFileWriter::new(output, schema, Arc::new(create_properties(manifest)))?;
    let commands = commands.into_iter().flat_map(|(group, list)| list.into_iter().map(move |command| (group, command)));
    let mut commands = commands.peekable();
    while commands.peek().is_some() {
        let (mut builder, mut byte_count) = (RowGroupBuilder::default(), 0);
        while let Some((group, command)) = commands.next_if(|_| byte_count < ROW_GROUP_BYTES) {
            builder.add_command(group, manifest.groups[&group].generation, &command)?;
            byte_count += command.len();
        }
        let mut row_group = writer.next_row_group()?;
        builder.write_columns(&mut row_group)?;
        row_group.close()?;
    }
    Ok(set_checksum(writer.into_inner()?))
}

fn create_properties(manifest: &Manifest) -> WriterProperties {
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_key_value_metadata(Some(vec![KeyValue::new(MANIFEST_KEY.to_owned(), encode_document(manifest))]));
    for name in ["group", "offset", "timestamp"] {
        builder = builder.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk);
    }
    for name in ["group", "generation", "offset", "timestamp", "append_offset", "append_size", "format_version"] {
        builder = builder.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
    }
    builder.build()
}
