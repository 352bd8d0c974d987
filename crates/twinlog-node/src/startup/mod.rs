//! Opens the data directory, and checks that this process and this directory are the node's current ones.

mod address_check;
mod cgroup;
mod disk_class;
mod file_system_id;
mod mount_check;
mod mount_table;
mod move_record;
mod old_disk_flag;
mod storage;
mod store_check;

pub(crate) use self::{
    address_check::check_own_address,
    cgroup::read_throttling_limit,
    mount_check::MountCheck,
    mount_table::find_path_in_file_system,
    storage::open_storage,
    store_check::{STORE_WAIT_REASON, StoreCheck},
};
