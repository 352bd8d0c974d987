//! Raises the data directory of a stopped node from a format version at which this release does not run.

use std::{path::Path, sync::Arc};

use twinlog_storage::{
    ClusterVersion, NodeFile, RealFileSystem, SharedFileSystem, migrate_directory, read_offline_node_file,
};

use crate::{NodeError, disk::check_directory_owner, metadata::files::MetadataFiles};

/// Returns the resulting format version. A directory that this release already opens is not changed.
///
/// Unless `denies_ids` is set, fails if the migration would deny a restricted name its idempotency keys and hold IDs.
pub fn migrate_data_directory(data_directory: &Path, denies_ids: bool) -> Result<ClusterVersion, NodeError> {
    check_directory_owner(data_directory)?;
    let file_system: SharedFileSystem = Arc::new(RealFileSystem::open_offline(data_directory)?);
    let node_file = read_offline_node_file(&file_system)?;
    if !denies_ids && node_file.get_stored_version() < ClusterVersion::OLDEST.into() {
        check_id_grants(node_file)?;
    }
    Ok(migrate_directory(file_system)?)
}

/// At format version 5, a restricted name may use any ID. Later versions require a grant of `id`.
fn check_id_grants(node_file: NodeFile) -> Result<(), NodeError> {
    let (_, metadata) = MetadataFiles::load(node_file).map_err(NodeError::InvalidCachedMetadata)?;
    let lists = metadata.unwrap_or_default().access_lists.into_iter();
    let names = Vec::from_iter(lists.filter(|(_, list)| list.lacks_id_grant()).map(|(name, _)| name));
    if names.is_empty() { Ok(()) } else { Err(NodeError::MigrationNeedsIdGrants { names }) }
}
