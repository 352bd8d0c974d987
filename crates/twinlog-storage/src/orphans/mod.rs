//! The files of a directory that has lost its manifest or its node file.
//!
//! Nothing else says what they hold, so the node starts as on a new disk and its peers rebuild it. The files are only
//! renamed: if they hold a group's only copy, an operator may still find the missing file.

pub(crate) mod entry_search;

use std::io;

use twinlog_consensus::BootId;

use self::entry_search::{LostEntries, may_have_entries};
use crate::disk::atomic_file::{self, FileCondition, TEMPORARY_SUFFIX};
use crate::disk::node_file::{self, NodeFile};
use crate::disk::pacing::PacedDisk;
use crate::disk::{ORPHAN_SUFFIX, data_file, is_orphan, manifest, parse_file_number, reserve_file};
use crate::{OpenError, OpenOptions, SharedFileSystem, wal};

/// Marks a file with lost entries, which only an operator deletes. A node forgets the lost ranges of a group that moves.
const KEPT_SUFFIX: &str = ".kept.orphan";
/// The file in which a node notes that it was started with `--old-disk`.
pub const OLD_DISK_FILE_NAME: &str = "old-disk-applied";
const FIXED_NAMES: [&str; 8] = [
    OLD_DISK_FILE_NAME,
    manifest::FILE_NAME,
    manifest::base::FILE_NAMES[0],
    manifest::base::FILE_NAMES[1],
    node_file::FILE_NAME,
    node_file::DELTA_FILE_NAME,
    node_file::WAL_POSITIONS_FILE_NAME,
    reserve_file::FILE_NAME,
];

/// Renames every file if the directory was in use and cannot be recovered. A directory with foreign files is left alone.
pub(crate) fn rename_unrecoverable_files(
    file_system: &SharedFileSystem,
    options: &OpenOptions,
) -> Result<(), OpenError> {
    let mut names: Vec<String> = file_system.list_files()?.into_iter().map(|(name, _)| name).collect();
    names.retain(|name| !is_leftover(name));
    let Some(lost_name) = find_lost_file(file_system, &names, options)? else { return Ok(()) };
    if !names.iter().all(|name| is_numbered(name) || FIXED_NAMES.contains(&name.as_str())) {
        return Ok(());
    }
    let BootId(boot_id) = options.boot_id;
    let suffix = format!(".{boot_id:016x}{ORPHAN_SUFFIX}");
    tracing::error!(
        file_name = lost_name,
        suffix,
        "a file of the data directory is missing or unreadable, so the node starts empty and its peers rebuild it; \
         the other files are kept under a suffix until each of its replicas is complete again"
    );
    // The node file goes last, so that a crash cannot leave what looks like a new directory with old files.
    let (last_names, first_names): (Vec<_>, Vec<_>) = names.iter().partition(|name| *name == node_file::FILE_NAME);
    for names in [first_names, last_names] {
        for name in names {
            file_system.rename_file(name, &format!("{name}{suffix}"))?;
        }
        file_system.sync_directory()?;
    }
    Ok(())
}

/// Returns whether a directory with only such files counts as empty.
pub(crate) fn is_leftover(name: &str) -> bool {
    is_orphan(name) || name.strip_suffix(TEMPORARY_SUFFIX).is_some_and(|name| FIXED_NAMES.contains(&name))
}

fn is_numbered(name: &str) -> bool {
    [data_file::FILE_EXTENSION, wal::FILE_EXTENSION]
        .iter()
        .any(|extension| parse_file_number(name, extension).is_some())
}

/// Returns the name of a file without which the directory of `names` cannot be recovered.
fn find_lost_file(
    file_system: &SharedFileSystem,
    names: &[String],
    options: &OpenOptions,
) -> Result<Option<&'static str>, OpenError> {
    if names.is_empty() {
        return Ok(None);
    }
    if atomic_file::inspect_file(&**file_system, node_file::FILE_NAME)? != FileCondition::Readable {
        let is_restored = manifest::inspect_files(&**file_system, None)? == FileCondition::Readable
            && NodeFile::restore_from_manifest(file_system, options)?;
        return Ok((!is_restored).then_some(node_file::FILE_NAME));
    }
    let (node_file, _) = NodeFile::open_or_format(file_system.clone(), options, is_leftover)?;
    let is_manifest_lost = match manifest::inspect_files(&**file_system, Some(&node_file))? {
        FileCondition::Readable => false,
        FileCondition::Unreadable => true,
        // Otherwise formatting was interrupted.
        FileCondition::Missing => node_file.get_cluster_id().is_some() || names.len() > 1,
    };
    Ok(is_manifest_lost.then_some(manifest::FILE_NAME))
}

/// Marks the orphaned files that have `lost_entries`, and deletes the others. Beside a marked or unreadable file, it
/// deletes only the large ones, and only if space is short.
pub(crate) async fn delete_orphans(
    disk: PacedDisk,
    lost_entries: Vec<LostEntries>,
    lacks_space: bool,
) -> io::Result<()> {
    let (mut names, mut has_needed_file) = (Vec::new(), false);
    for (mut name, _) in disk.file_system.list_files()?.into_iter().filter(|(name, _)| is_orphan(name)) {
        if !name.ends_with(KEPT_SUFFIX) {
            let result =
                if lost_entries.is_empty() { Ok(false) } else { may_have_entries(&disk, &name, &lost_entries).await };
            match result {
                Ok(false) => {
                    names.push(name);
                    continue;
                }
                Ok(true) => {
                    let kept_name = name.replace(ORPHAN_SUFFIX, KEPT_SUFFIX);
                    disk.file_system.rename_file(&name, &kept_name)?;
                    disk.file_system.sync_directory()?;
                    name = kept_name;
                }
                Err(error) => tracing::warn!(name, %error, "the search of an orphaned file for lost records failed"),
            }
        }
        tracing::warn!(name, "keeping an orphaned file that may hold the only copy of lost records");
        has_needed_file = true;
    }
    if has_needed_file {
        let is_large =
            |part: &str| [data_file::FILE_EXTENSION, wal::FILE_EXTENSION, reserve_file::FILE_NAME].contains(&part);
        names.retain(|name| lacks_space && name.split('.').any(is_large));
    }
    for name in names {
        match disk.remove_file(&name).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}
