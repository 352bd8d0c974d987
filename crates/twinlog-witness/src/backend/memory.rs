//! A store in the memory of one process, for tests.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Mutex;

use crate::{Key, Operation, Outcome, Store, StoreError, StoredValue, ValueVersion};

/// A volatile [`Store`] for tests. Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryStore {
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    values: BTreeMap<Key, Bytes>,
    term: Option<u64>,
}

impl MemoryStore {
    /// Sets the result of [`Store::read_term`].
    pub async fn set_term(&self, term: u64) {
        self.state.lock().await.term = Some(term);
    }

    /// Deletes every key, like the loss of a store (R13).
    pub async fn clear(&self) {
        self.state.lock().await.values.clear();
    }
}

impl State {
    fn apply_operation(&mut self, key: Key, operation: Operation) -> Outcome {
        let current = self.values.get(&key).cloned();
        let value = match operation {
            Operation::Create { value } if current.is_none() => value,
            Operation::CompareAndSwap { expected_version, value } if current.as_ref() == Some(&expected_version.0) => {
                value
            }
            Operation::Delete => {
                self.values.remove(&key);
                return Outcome::Absent;
            }
            _ => return current.map(StoredValue::new_self_versioned).map_or(Outcome::Absent, Outcome::Found),
        };
        self.values.insert(key, value.clone());
        Outcome::Written(ValueVersion(value))
    }
}

#[async_trait]
impl Store for MemoryStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        let mut state = self.state.lock().await;
        Ok(operations.into_iter().map(|(key, operation)| state.apply_operation(key, operation)).collect())
    }

    async fn read_term(&self) -> Result<Option<u64>, StoreError> {
        Ok(self.state.lock().await.term)
    }

    async fn probe(&self) -> Result<(), StoreError> {
        Ok(())
    }
}
