//! The names of the numbered files of a data directory, and of orphaned ones.

pub(crate) const DATA_EXTENSION: &str = "data";
pub(crate) const WAL_EXTENSION: &str = "wal";
pub(crate) const ORPHAN_SUFFIX: &str = ".orphan";

/// Returns the number in a file name of the form `0000000000000001.EXTENSION`.
pub(crate) fn parse_file_number(name: &str, extension: &str) -> Option<u64> {
    let digits = name.strip_suffix(extension)?.strip_suffix('.').filter(|digits| digits.len() == 16)?;
    digits.parse().ok()
}

pub(crate) fn is_orphan(name: &str) -> bool {
    name.ends_with(ORPHAN_SUFFIX)
}
