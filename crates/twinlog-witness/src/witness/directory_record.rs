//! Where each node's data directory is. The store keeps that, because a disk that is not mounted cannot tell.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use twinlog_consensus::StorageId;

use crate::{
    Key, Operation, Outcome, Store, StoreError, Witness,
    codec::{decode_value, encode_bound_value},
};

/// The data directory on which a node last ran.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryRecord {
    pub storage_id: StorageId,
    /// The absolute form of the setting `data_dir`.
    pub configured_path: String,
    /// The directory's path from the root of its file system. A mount at or above `configured_path` changes it.
    pub path_in_file_system: String,
    /// Identifies that file system, or is empty. Release 0.5.0 ignores this field, and writes records without it.
    pub file_system_id: String,
}

impl Witness {
    /// Returns the record of `node_id`, or `None` if it is missing or invalid.
    pub async fn read_directory_record(&self, node_id: u32) -> Result<Option<DirectoryRecord>, StoreError> {
        let key = get_directory_key(node_id);
        let stored = self.read_value(key.clone()).await?;
        Ok(stored.and_then(|stored| {
            decode_value(&key, &stored.value).ok().or_else(|| {
                let (storage_id, configured_path, path_in_file_system) = decode_value(&key, &stored.value).ok()?;
                Some(DirectoryRecord {
                    storage_id,
                    configured_path,
                    path_in_file_system,
                    file_system_id: String::new(),
                })
            })
        }))
    }

    /// Replaces the record of `node_id`.
    pub async fn write_directory_record(&self, node_id: u32, record: &DirectoryRecord) -> Result<(), StoreError> {
        let key = get_directory_key(node_id);
        self.replace_value(key.clone(), encode_bound_value(&key, record)).await
    }

    /// Deletes the record of `node_id`.
    pub async fn delete_directory_record(&self, node_id: u32) -> Result<(), StoreError> {
        self.execute_with_retries(vec![(get_directory_key(node_id), Operation::Delete)]).await.map(drop)
    }

    /// Returns a client of the same store whose requests wait until `permission` is set. Those with a register also wait for
    /// `register_permission`.
    pub fn delay_requests_until(&self, permission: Arc<SetOnce<()>>, register_permission: Arc<SetOnce<()>>) -> Self {
        Self::new(Arc::new(DelayedStore { store: self.get_store().clone(), permission, register_permission }))
            .with_relays(self.get_relays().cloned())
    }
}

fn get_directory_key(node_id: u32) -> Key {
    Key::Named(format!("directories/{node_id}"))
}

struct DelayedStore {
    store: Arc<dyn Store>,
    permission: Arc<SetOnce<()>>,
    register_permission: Arc<SetOnce<()>>,
}

impl DelayedStore {
    async fn wait_for_permission(&self, operations: &[(Key, Operation)]) {
        self.permission.wait().await;
        if operations.iter().any(|(key, _)| matches!(key, Key::Register(_))) {
            self.register_permission.wait().await;
        }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default method would hide that of the wrapped store")]
#[async_trait]
impl Store for DelayedStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        self.wait_for_permission(&operations).await;
        self.store.execute(operations).await
    }

    async fn execute_record_call(
        &self,
        operations: Vec<(Key, Operation)>,
        is_deferrable: bool,
    ) -> Result<(Vec<Outcome>, Duration), StoreError> {
        self.wait_for_permission(&operations).await;
        self.store.execute_record_call(operations, is_deferrable).await
    }

    async fn probe(&self) -> Result<(), StoreError> {
        self.store.probe().await
    }

    fn set_node_count(&self, node_count: usize) {
        self.store.set_node_count(node_count);
    }

    fn get_time(&self) -> Option<std::time::SystemTime> {
        self.store.get_time()
    }

    async fn load_time(&self) {
        self.store.load_time().await
    }

    fn find_capacity_problem(&self) -> Option<String> {
        self.store.find_capacity_problem()
    }

    async fn compact_history(&self, min_age: Duration) -> Result<(), StoreError> {
        self.permission.wait().await;
        self.store.compact_history(min_age).await
    }

    async fn check_prefix(&self) -> Result<(), StoreError> {
        self.permission.wait().await;
        self.store.check_prefix().await
    }

    async fn check_durability(&self) -> Result<(), StoreError> {
        self.permission.wait().await;
        self.store.check_durability().await
    }

    async fn read_term(&self) -> Result<Option<u64>, StoreError> {
        self.store.read_term().await
    }

    async fn check_release(&self) -> Result<(), StoreError> {
        self.permission.wait().await;
        self.store.check_release().await
    }

    async fn refuses_cas_on_absent_key(&self) -> bool {
        self.store.refuses_cas_on_absent_key().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    #[tokio::test]
    async fn record_without_a_file_system_id_is_readable() {
        let (witness, key) = (Witness::new(Arc::new(MemoryStore::default())), get_directory_key(0));
        witness.replace_value(key.clone(), encode_bound_value(&key, &(StorageId(5), "/data", "/"))).await.unwrap();
        let record = witness.read_directory_record(0).await.unwrap().unwrap();
        assert_eq!((record.storage_id, &*record.path_in_file_system, &*record.file_system_id), (StorageId(5), "/", ""));
    }
}
