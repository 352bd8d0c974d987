//! Raises the directory of a stopped node from an earlier format version to the oldest one at which a node runs.
//!
//! Recovery decodes each file by the version or the encoding of that file, so only the node file changes, with one atomic
//! rename. The node replaces the other files as it runs. `journal/cluster/migration.md` has the reasons.

use crate::recovery::recover_directory;
use crate::{ClusterVersion, NodeFile, OpenError, SharedFileSystem, StorageConfig};

/// Reads the node file of any format version, or else its copy in the manifest.
pub fn read_offline_node_file(file_system: &SharedFileSystem) -> Result<NodeFile, OpenError> {
    let node_file = NodeFile::read(file_system.clone()).and_then(|node_file| node_file.ok_or(OpenError::NotFormatted));
    node_file.or_else(|error| match error {
        OpenError::NotFormatted | OpenError::Damaged { .. } => {
            NodeFile::read_backup(file_system).ok().flatten().ok_or(error)
        }
        error => Err(error),
    })
}

/// Returns the resulting version. A directory that needs no migration, or that cannot be recovered, is not changed.
pub fn migrate_directory(file_system: SharedFileSystem) -> Result<ClusterVersion, OpenError> {
    // An earlier attempt may have ended between its rename and the flush.
    file_system.sync_directory()?;
    let node_file = read_offline_node_file(&file_system)?;
    if node_file.get_stored_version() < ClusterVersion::OLDEST.into() {
        // The earlier release can still run on a directory that fails here.
        recover_directory(file_system, StorageConfig::new_for_offline_use(), node_file.clone(), None)?;
    }
    Ok(node_file.persist_format_version()?)
}
