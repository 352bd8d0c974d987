//! Opens the data directory, and checks that this process and this directory are the node's current ones.

mod address_check;
mod disk_class;
mod file_system_id;
mod mount_check;
mod move_record;
mod old_disk_flag;
mod storage;
mod store_check;

pub(crate) use self::{
    address_check::check_own_address,
    mount_check::MountCheck,
    storage::open_storage,
    store_check::{STORE_WAIT_REASON, StoreCheck},
};
