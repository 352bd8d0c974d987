//! The history file: a magic line with the format version, then one frame for the header, for each stream,
//! for each group and for the snapshots. A frame is its length, its XXH3-64 hash and a postcard value.

use std::{
    fs::File,
    io::{BufReader, BufWriter, Read, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use super::{ClusterSettings, FaultRecord, History};
use crate::workload::Workload;

const MAGIC: &[u8] = b"twinlog history 4\n";

#[derive(Serialize, Deserialize)]
struct Header {
    workload: Workload,
    settings: ClusterSettings,
    faults: Vec<FaultRecord>,
    stream_count: u32,
    group_count: u32,
}

impl History {
    /// Writes the history to a new file at `path`.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let write_frames = || {
            let mut writer = BufWriter::new(File::create(path)?);
            writer.write_all(MAGIC)?;
            let header = Header {
                workload: self.workload.clone(),
                settings: self.settings.clone(),
                faults: self.faults.clone(),
                stream_count: self.streams.len().try_into()?,
                group_count: self.groups.len().try_into()?,
            };
            write_frame(&mut writer, &header)?;
            self.streams.iter().try_for_each(|stream| write_frame(&mut writer, stream))?;
            self.groups.iter().try_for_each(|group| write_frame(&mut writer, group))?;
            write_frame(&mut writer, &self.snapshots)?;
            anyhow::Ok(writer.flush()?)
        };
        write_frames().with_context(|| format!("cannot write the history file {}", path.display()))
    }

    /// Reads the history file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let read_frames = || {
            let mut reader = BufReader::new(File::open(path)?);
            let mut magic = Vec::new();
            reader.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
            ensure!(magic == MAGIC, "it does not start with {:?}", String::from_utf8_lossy(MAGIC));
            let Header { workload, settings, faults, stream_count, group_count } = read_frame(&mut reader)?;
            let streams = (0..stream_count).map(|_| read_frame(&mut reader)).collect::<Result<_>>()?;
            let groups = (0..group_count).map(|_| read_frame(&mut reader)).collect::<Result<_>>()?;
            Ok(Self { workload, settings, faults, streams, groups, snapshots: read_frame(&mut reader)? })
        };
        read_frames().with_context(|| format!("cannot read the history file {}", path.display()))
    }
}

/// Writes `value` as one frame.
pub(crate) fn write_frame(writer: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let payload = postcard::to_stdvec(value)?;
    writer
        .write_all(&postcard::to_stdvec(&[(payload.len() as u64).to_le_bytes(), xxh3_64(&payload).to_le_bytes()])?)?;
    Ok(writer.write_all(&payload)?)
}

/// Reads one frame. The buffer grows with the bytes that arrive, not with the stated length.
pub(crate) fn read_frame<T: DeserializeOwned>(reader: &mut impl Read) -> Result<T> {
    let mut prefix = [[0; 8]; 2];
    reader.read_exact(prefix.as_flattened_mut()).context("the data ends before a frame")?;
    let [expected_bytes, expected_hash] = prefix.map(u64::from_le_bytes);
    let mut payload = Vec::new();
    let read_bytes = reader.take(expected_bytes).read_to_end(&mut payload)? as u64;
    ensure!(read_bytes == expected_bytes, "a frame ends after {read_bytes} of {expected_bytes} bytes");
    ensure!(xxh3_64(&payload) == expected_hash, "a frame of {expected_bytes} bytes has a wrong checksum");
    Ok(postcard::from_bytes(&payload)?)
}
