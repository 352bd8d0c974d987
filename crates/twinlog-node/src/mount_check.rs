//! Refuses a data directory that a mount hides, or that stands in for a disk that is not mounted.
//!
//! Both look like a replaced disk: the node has another storage ID. But a new disk takes the mount point of the old
//! one, so the directory keeps its path within its file system. A missing or an additional mount changes that path.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tokio::sync::{SetOnce, watch};
use twinlog_consensus::StorageId;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{DirectoryRecord, StoreError, Witness};

use crate::{NodeConfig, NodeError, disk::resolve_path};

const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Compares the node's data directory with the one that the store records, and then records it.
pub(crate) struct MountCheck {
    node_id: u32,
    own_record: DirectoryRecord,
    abandoned_storage_id: Option<StorageId>,
    witness: Witness,
    passed: Arc<SetOnce<()>>,
}

impl MountCheck {
    pub fn new(config: &NodeConfig, node_id: u32, storage_id: StorageId, path: String, witness: Witness) -> Self {
        let configured_path = resolve_path(&config.data_dir).unwrap_or_default().display().to_string();
        Self {
            node_id,
            own_record: DirectoryRecord { storage_id, configured_path, path_in_file_system: path },
            abandoned_storage_id: config.abandoned_storage_id.map(StorageId),
            witness,
            passed: Arc::default(),
        }
    }

    /// Returns the shard's client of the store, which waits for this check. A replica on a new directory takes no
    /// write before it has read its register, while a pair that restarts needs neither the store nor the check.
    pub fn create_checked_witness(&self) -> Witness {
        self.witness.delay_requests_until(self.passed.clone())
    }

    /// Fails if the directory is refused. Otherwise records it, and again in each rebuilt store until `metadata` ends.
    pub async fn run_check(self, mut metadata: watch::Receiver<Arc<ClusterMetadata>>) -> Result<(), NodeError> {
        loop {
            let store_id = metadata.borrow().store_id;
            let stored_record = retry_request(|| self.witness.read_directory_record(self.node_id)).await;
            if let Some(stored_record) = &stored_record {
                self.compare_with(stored_record)?;
            }
            let _has_passed_before = self.passed.set(());
            if stored_record.as_ref() != Some(&self.own_record) {
                retry_request(|| self.witness.write_directory_record(self.node_id, &self.own_record)).await;
            }
            if metadata.wait_for(|metadata| metadata.store_id != store_id).await.is_err() {
                return Ok(());
            }
        }
    }

    fn compare_with(&self, stored: &DirectoryRecord) -> Result<(), NodeError> {
        let own = &self.own_record;
        let has_other_mount =
            stored.configured_path == own.configured_path && stored.path_in_file_system != own.path_in_file_system;
        let is_abandoned = self.abandoned_storage_id == Some(stored.storage_id);
        if stored.storage_id == own.storage_id || !has_other_mount || is_abandoned {
            return Ok(());
        }
        Err(NodeError::Fatal(format!(
            "data_dir {} does not hold this node's data, and a mount has changed: the data is at {} in its file system, \
             and this directory is at {}. Mount the disk that has the data, or unmount the one that hides it. To give \
             up that data instead, start with --abandon-storage {:016x}",
            own.configured_path, stored.path_in_file_system, own.path_in_file_system, stored.storage_id.0
        )))
    }
}

/// The poll of the metadata reports a store that stays unusable.
async fn retry_request<T, F: Future<Output = Result<T, StoreError>>>(send_request: impl Fn() -> F) -> T {
    loop {
        if let Ok(value) = send_request().await {
            return value;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the path of `directory`, which need not exist yet, from the root of its file system. Bind mounts, such as
/// those of systemd or a container, do not change it. Without a mount table it is the directory's own path.
pub(crate) fn find_path_in_file_system(directory: &Path) -> io::Result<String> {
    let directory = std::path::absolute(directory)?;
    let existing_parent = directory.ancestors().find(|path| path.exists()).unwrap_or(&directory);
    let mut resolved_path = existing_parent.canonicalize()?;
    resolved_path.extend(directory.components().skip(existing_parent.components().count()));
    let mount_table = fs::read(MOUNT_TABLE_PATH).unwrap_or_default();
    Ok(look_up_path(&String::from_utf8_lossy(&mount_table), &resolved_path.to_string_lossy()))
}

/// The fourth and fifth fields of a line of `mount_table` are a mount's root in its file system and its mount point.
fn look_up_path(mount_table: &str, path: &str) -> String {
    let escapes = [('\\', r"\134"), (' ', r"\040"), ('\t', r"\011"), ('\n', r"\012")];
    let path = escapes.iter().fold(path.to_owned(), |path, (character, escape)| path.replace(*character, escape));
    let mounts = mount_table.lines().filter_map(|line| {
        let mut fields = line.split(' ').skip(3);
        let (root, mount_point) = (fields.next()?, fields.next()?);
        Some((root, mount_point, Path::new(&path).strip_prefix(mount_point).ok()?))
    });
    match mounts.max_by_key(|(_, mount_point, _)| mount_point.len()) {
        Some((root, _, remainder)) => {
            Path::new(root).iter().chain(remainder).collect::<PathBuf>().display().to_string()
        }
        None => path,
    }
}

#[cfg(test)]
mod tests {
    use super::look_up_path;

    #[test]
    fn only_the_mount_of_a_disk_changes_the_path() {
        let root = "21 1 8:1 / / rw - ext4 /dev/sda1 rw";
        let cases = [
            ("", "/var/my\\040data/node"),
            ("30 21 8:1 /var/my\\040data /var/my\\040data rw - ext4 /dev/sda1 rw", "/var/my\\040data/node"),
            ("30 21 8:16 / /var/my rw - xfs /dev/sdb rw", "/var/my\\040data/node"),
            ("30 21 8:16 / /var/my\\040data rw - xfs /dev/sdb rw", "/node"),
            ("30 21 8:32 / /var/my\\040data/node rw - xfs /dev/sdc rw", "/"),
        ];
        for (mount, expected) in cases {
            assert_eq!(look_up_path(&format!("{mount}\n{root}\n"), "/var/my data/node"), expected);
        }
    }
}
