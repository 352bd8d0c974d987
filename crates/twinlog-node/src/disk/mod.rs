//! The data directory as the operating system shows it: its paths, its owner, stalls and injected faults.

mod directory;
mod faults;
mod file_system_id;
mod paths;
mod stalls;
mod watched_file_system;

pub(crate) use self::{
    directory::{check_directory_owner, watch_data_directory},
    faults::follow_disk_faults,
    file_system_id::{BOOT_ID_PATH, compute_file_system_id},
    paths::{resolve_marker_path, resolve_path},
    stalls::report_disk_stalls,
    watched_file_system::{DiskActivity, WatchedFileSystem},
};
