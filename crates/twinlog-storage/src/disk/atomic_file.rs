//! Small files that are replaced as a whole. Each holds two copies of its value, so that one damaged
//! sector does not make the data directory unreadable.

use std::io;

use bytes::BufMut;

use super::pacing::StepMeter;
use crate::codec::{DecodeError, Decoder, compute_checksum};
use crate::file_system::{AlignedBuffer, add_file_name, is_file_error};
use crate::{File, FileSystem, FormatVersion, OpenError, OpenMode, PAGE_BYTES};

const MAGIC: [u8; 8] = *b"twinlog\0";
pub(super) const TEMPORARY_SUFFIX: &str = ".tmp";

/// The magic number, the version and the length of the payload.
const HEADER_BYTES: usize = 20;

/// Whether a file still has its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FileCondition {
    Missing,
    /// Neither copy is whole and has a matching checksum.
    Unreadable,
    Readable,
}

/// Replaces the file `name` atomically and durably, and returns its size.
pub(super) async fn write_atomic_file(
    file_system: &dyn FileSystem,
    name: &str,
    version: FormatVersion,
    payload: &[u8],
    meter: &StepMeter,
) -> io::Result<u64> {
    let mut copy = MAGIC.to_vec();
    copy.put_u32_le(version.get_number());
    copy.put_u64_le(payload.len() as u64);
    copy.put_slice(payload);
    copy.put_u32_le(compute_checksum(&copy));
    copy.resize(copy.len().next_multiple_of(PAGE_BYTES), 0);

    let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
    let file = file_system.open_file(&temporary_name, OpenMode::Create)?;
    let mut buffer = AlignedBuffer::default();
    for part in copy.chunks(super::data_file::WRITE_BYTES).chain(copy.chunks(super::data_file::WRITE_BYTES)) {
        buffer.append_bytes(part);
        if let Err(error) = buffer.write_whole_pages(&*file) {
            // The part that was written may be all the space that a full disk had left. If the removal fails too, the
            // next attempt empties the file.
            drop(file_system.remove_file(&temporary_name));
            return Err(error);
        }
        meter.pace_bytes(part.len() as u64).await;
    }
    file.sync_data()?;
    file_system.rename_file(&temporary_name, name)?;
    file_system.sync_directory()?;
    Ok(buffer.get_end_position())
}

/// Returns the value that `decode_payload` makes of the file `name`, or `None` if there is no such file.
pub(super) fn read_atomic_file<T>(
    file_system: &dyn FileSystem,
    name: &str,
    decode_payload: impl Fn(FormatVersion, &[u8]) -> Result<T, DecodeError>,
) -> Result<Option<T>, OpenError> {
    let file = match file_system.open_file(name, OpenMode::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let size = file.get_size()?;
    // The first copy survives a truncation of the second, so its end does not follow from the size.
    let first_length = read_copy_length(&*file)?.map_or(size / 2, |length| length.min(size));
    let read_copy = |position, copy_length: u64| {
        let describe_damage = |error| OpenError::Damaged { file_name: name.to_owned(), error };
        let mut copy = vec![0; copy_length as usize];
        file.read_at(&mut copy, position).map_err(|error| add_file_name("read", name, error))?;
        let (version_number, payload) = parse_copy(&copy).map_err(describe_damage)?;
        let version = FormatVersion::from_stored_number(version_number)
            .map_err(|error| OpenError::UnsupportedVersion { file_name: name.to_owned(), error })?;
        decode_payload(version, payload).map(Some).map_err(describe_damage)
    };
    match read_copy(0, first_length) {
        result @ (Ok(_) | Err(OpenError::UnsupportedVersion { .. })) => result,
        Err(error) => match read_copy(size / 2, size / 2) {
            // The first copy may be intact, so the file does not count as lost.
            Err(OpenError::Damaged { .. }) if matches!(error, OpenError::Io(_)) => Err(error),
            result => result.inspect(|_| tracing::warn!(%error, "using the second copy in file {name}")),
        },
    }
}

/// Verifies the file `name` without decoding its value.
pub(super) fn inspect_file(file_system: &dyn FileSystem, name: &str) -> Result<FileCondition, OpenError> {
    match read_atomic_file(file_system, name, |_, _| Ok(())) {
        Ok(Some(())) => Ok(FileCondition::Readable),
        Ok(None) => Ok(FileCondition::Missing),
        Err(OpenError::Damaged { .. }) => Ok(FileCondition::Unreadable),
        Err(error) => Err(error),
    }
}

/// Returns whether the file `name` exists and has the size that its header implies.
pub(crate) fn has_complete_size(file_system: &dyn FileSystem, name: &str) -> io::Result<bool> {
    let file = match file_system.open_file(name, OpenMode::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    Ok(read_copy_length(&*file)?.and_then(|length| length.checked_mul(2)) == Some(file.get_size()?))
}

/// Returns the padded length of the first copy according to its unverified header, if that is readable.
fn read_copy_length(file: &dyn File) -> io::Result<Option<u64>> {
    let mut header = [0; HEADER_BYTES];
    match file.read_at(&mut header, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof || is_file_error(&error) => return Ok(None),
        result => result?,
    }
    let payload_length = u64::from_le_bytes(*header.last_chunk().expect("the header ends with the length"));
    let length = payload_length.checked_add((HEADER_BYTES + size_of::<u32>()) as u64);
    Ok(length.and_then(|length| length.checked_next_multiple_of(PAGE_BYTES as u64)))
}

fn parse_copy(copy: &[u8]) -> Result<(u32, &[u8]), DecodeError> {
    let mut decoder = Decoder::new(copy);
    if decoder.read_array()? != MAGIC {
        return Err(DecodeError("the magic number does not match"));
    }
    let version = decoder.read_u32()?;
    let length = decoder.read_u64()?;
    let payload = decoder.read_bytes(length)?;
    let expected_checksum = compute_checksum(&copy[..copy.len() - decoder.remaining.len()]);
    if decoder.read_u32()? == expected_checksum {
        Ok((version, payload))
    } else {
        Err(DecodeError("the checksum does not match"))
    }
}
