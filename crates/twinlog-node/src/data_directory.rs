//! Guards the data directory against an operator's mistakes: the wrong user, and a disk that is mounted too late.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use crate::NodeError;

const MOUNT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The file that every formatted data directory has.
const NODE_FILE_NAME: &str = "node";
const ROOT_USER_ID: u32 = 0;

/// Refuses to run as root on another user's directory, whose service could not open the files that root creates.
pub(crate) fn check_directory_owner(data_directory: &Path) -> Result<(), NodeError> {
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    let metadata = fs::metadata(data_directory.join(NODE_FILE_NAME)).or_else(|_| fs::metadata(data_directory));
    match metadata.map(|metadata| metadata.uid()) {
        Ok(user_id) if user_id != ROOT_USER_ID => Err(NodeError::InvalidConfig(format!(
            "data_dir {} belongs to user {user_id}, who could not open the files that root creates; run the node as \
             that user, for example with `sudo -u '#{user_id}'`",
            data_directory.display()
        ))),
        _ => Ok(()),
    }
}

/// Returns a future that fails once `data_directory` names another directory than it does now. The supervisor then
/// restarts the node on that directory, instead of leaving it on the one that a late mount has hidden.
pub(crate) fn watch_data_directory(
    data_directory: PathBuf,
) -> Result<impl Future<Output = Result<(), NodeError>>, NodeError> {
    let opened_id = read_directory_id(&data_directory)
        .map_err(|error| NodeError::Fatal(format!("data_dir {}: {error}", data_directory.display())))?;
    Ok(async move {
        loop {
            tokio::time::sleep(MOUNT_CHECK_INTERVAL).await;
            let path = data_directory.clone();
            // An error shows no other directory, and storage reports a disk that has failed.
            if let Ok(Ok(current_id)) = tokio::task::spawn_blocking(move || read_directory_id(&path)).await
                && current_id != opened_id
            {
                return Err(NodeError::Fatal(format!(
                    "data_dir {} was replaced or mounted after the start; restart the node to use it",
                    data_directory.display()
                )));
            }
        }
    })
}

/// Returns the device and the inode of `path`.
fn read_directory_id(path: &Path) -> std::io::Result<(u64, u64)> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}
