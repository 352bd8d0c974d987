//! Small files that are replaced as a whole. Each holds two copies of its value, so that one corrupt
//! sector does not make the data directory unreadable. From format version 4, a *write number* follows the payload,
//! and tells the newer of two different copies.

use std::io;

use bytes::{BufMut, Bytes};

use super::pacing::StepMeter;
use crate::codec::{DecodeError, Decoder, compute_checksum};
use crate::file_system::{AlignedBuffer, add_file_name, is_file_error};
use crate::{File, FileSystem, OpenError, OpenMode, PAGE_BYTES, StoredVersion};

const MAGIC: [u8; 8] = *b"twinlog\0";
pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";

/// The magic number, the version and the length of the payload.
const HEADER_BYTES: usize = 20;

/// Whether a file still has its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileCondition {
    Missing,
    /// Neither copy is whole and has a matching checksum.
    Unreadable,
    Readable,
}

/// A copy whose checksum matches.
struct FileCopy {
    version_number: u32,
    write_number: u64,
    payload: Bytes,
}

/// Replaces the file `name` atomically and durably, and returns its size. `write_number` must exceed the earlier ones.
pub(super) async fn write_atomic_file(
    file_system: &dyn FileSystem,
    name: &str,
    version: impl Into<StoredVersion>,
    write_number: u64,
    payload: &[u8],
    meter: &StepMeter,
) -> io::Result<u64> {
    let mut copy = MAGIC.to_vec();
    copy.put_u32_le(version.into().get_number());
    let suffix = write_number.to_le_bytes();
    copy.put_u64_le((payload.len() + suffix.len()) as u64);
    copy.put_slice(payload);
    copy.put_slice(&suffix);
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
    decode_payload: impl Fn(StoredVersion, &[u8]) -> Result<T, DecodeError>,
) -> Result<Option<T>, OpenError> {
    Ok(read_numbered_file(file_system, name, decode_payload)?.map(|(value, _)| value))
}

/// Like [`read_atomic_file`], and also returns the write number, which is 0 before format version 4.
pub(super) fn read_numbered_file<T>(
    file_system: &dyn FileSystem,
    name: &str,
    decode_payload: impl Fn(StoredVersion, &[u8]) -> Result<T, DecodeError>,
) -> Result<Option<(T, u64)>, OpenError> {
    let file = match file_system.open_file(name, OpenMode::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let size = file.get_size()?;
    // The first copy survives a truncation of the second, so its end does not follow from the size.
    let first_length = read_copy_length(&*file)?.map_or(size / 2, |length| length.min(size));
    let describe_corruption = |error| OpenError::Damaged { file_name: name.to_owned(), error };
    let read_copy = |position, copy_length: u64| {
        let mut bytes = vec![0; copy_length as usize];
        file.read_at(&mut bytes, position).map_err(|error| add_file_name("read", name, error))?;
        parse_copy(&bytes.into()).map_err(describe_corruption)
    };
    let decode_copy = |copy: FileCopy| {
        let version = StoredVersion::try_from(copy.version_number)
            .map_err(|error| OpenError::UnsupportedVersion { file_name: name.to_owned(), error })?;
        decode_payload(version, &copy.payload)
            .map(|value| Some((value, copy.write_number)))
            .map_err(describe_corruption)
    };
    let (mut preferred_copy, mut other_copy) = (read_copy(0, first_length), read_copy(size / 2, size / 2));
    // After a lost write, a block can hold an intact copy of an earlier file.
    if let (Ok(first), Ok(second)) = (&preferred_copy, &other_copy)
        && (first.version_number, first.write_number) < (second.version_number, second.write_number)
    {
        tracing::warn!("the first copy in file {name} is older than the second");
        std::mem::swap(&mut preferred_copy, &mut other_copy);
    }
    match preferred_copy.and_then(decode_copy) {
        result @ (Ok(_) | Err(OpenError::UnsupportedVersion { .. })) => result,
        Err(error) => match other_copy.and_then(decode_copy) {
            // The unread copy may be intact, so the file does not count as lost.
            Err(OpenError::Damaged { .. }) if matches!(error, OpenError::Io(_)) => Err(error),
            result => result.inspect(|_| tracing::warn!(%error, "using the second copy in file {name}")),
        },
    }
}

/// Verifies the file `name` without decoding its value.
pub(crate) fn inspect_file(file_system: &dyn FileSystem, name: &str) -> Result<FileCondition, OpenError> {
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

fn parse_copy(copy: &Bytes) -> Result<FileCopy, DecodeError> {
    let mut decoder = Decoder::new(copy);
    if decoder.read_array()? != MAGIC {
        return Err(DecodeError("the magic number does not match"));
    }
    let version_number = decoder.read_u32()?;
    let length = decoder.read_u64()?;
    let mut payload = decoder.read_bytes(length)?;
    let expected_checksum = compute_checksum(&copy[..copy.len() - decoder.remaining.len()]);
    if decoder.read_u32()? != expected_checksum {
        return Err(DecodeError("the checksum does not match"));
    }
    let mut write_number = 0;
    if version_number >= StoredVersion::V4.get_number()
        && let Some((value, suffix)) = payload.split_last_chunk()
    {
        (payload, write_number) = (value, u64::from_le_bytes(*suffix));
    }
    Ok(FileCopy { version_number, write_number, payload: copy.slice_ref(payload) })
}
