//! The key-value interface that every backend implements.

use std::{fmt, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use twinlog_consensus::GroupId;

/// A call on a node's record has one operation on the record, and one on the identity of the store.
pub(crate) const RECORD_OPERATION_COUNT: usize = 2;
pub(crate) const CHUNK_KEY_PREFIX: &str = "metadata-chunks/";

/// A key within the configured prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    /// The register of a group.
    Register(GroupId),
    /// Any other value, such as a part of the cluster metadata.
    Named(String),
}

impl Key {
    /// A chunk has no checksum of its own. The head has that of all chunks.
    pub(crate) fn is_metadata_chunk(&self) -> bool {
        matches!(self, Self::Named(name) if name.starts_with(CHUNK_KEY_PREFIX))
    }

    /// Returns a key that has never existed, for a check of the store.
    pub(crate) fn new_temporary() -> Self {
        Self::Named(format!("checks/{:032x}", rand::random::<u128>()))
    }

    /// Returns the full name of this key in the store.
    pub(crate) fn get_path(&self, prefix: &str) -> String {
        format!("{prefix}/{self}")
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Register(group_id) => write!(formatter, "registers/{group_id}"),
            Self::Named(name) => formatter.write_str(name),
        }
    }
}

/// Returns whether `path`, which starts with a cluster's prefix, is that of a node's record.
pub fn is_record_path(path: &str) -> bool {
    path.rsplit_once('/').is_some_and(|(directory, _)| has_store_id_below(directory, "records"))
}

/// Returns whether `path` is that of a store's identity.
pub fn is_identity_path(path: &str) -> bool {
    has_store_id_below(path, "identity")
}

fn has_store_id_below(path: &str, directory: &str) -> bool {
    let mut segments = path.rsplit('/');
    segments.next().is_some_and(|store_id| u64::from_str_radix(store_id, 16).is_ok())
        && segments.next() == Some(directory)
}

/// The store's token for a value. It derives from the value's bytes and not from a counter, so it
/// matches no other value even after the store was emptied or restored.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ValueVersion(pub Bytes);

/// A value and its version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredValue {
    pub value: Bytes,
    pub version: ValueVersion,
}

impl StoredValue {
    /// For a store that compares values.
    pub(crate) fn new_self_versioned(value: Bytes) -> Self {
        Self { version: ValueVersion(value.clone()), value }
    }
}

/// One linearizable operation on one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    /// Writes `value` if the key is absent.
    Create {
        value: Bytes,
    },
    /// Writes `value` if the key is present with `expected_version`.
    CompareAndSwap {
        expected_version: ValueVersion,
        value: Bytes,
    },
    Delete,
}

impl Operation {
    /// Returns a write that expects `expected_version`, or an absent key if that is `None`.
    pub fn new_conditional_write(expected_version: Option<ValueVersion>, value: Bytes) -> Self {
        match expected_version {
            Some(expected_version) => Self::CompareAndSwap { expected_version, value },
            None => Self::Create { value },
        }
    }

    /// Returns the value that this operation writes if it is applied.
    pub(crate) fn find_written_value(&self) -> Option<&Bytes> {
        match self {
            Self::Create { value } | Self::CompareAndSwap { value, .. } => Some(value),
            Self::Read | Self::Delete => None,
        }
    }
}

/// The result of an [`Operation`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The current value. A write with this outcome was not applied.
    Found(StoredValue),
    /// The key is absent. This is the outcome of every delete, and a write with it was not applied.
    Absent,
    /// The write was applied.
    Written(ValueVersion),
    /// The write was not applied, and the store did not return the current value.
    Conflict,
    /// The operation failed while others of its request may have succeeded. It may still be applied.
    Unknown(StoreError),
}

/// A failed request. Each of its writes may have been applied, or may be applied later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// A later attempt may succeed.
    #[error("the witness store is unavailable: {0}")]
    Unavailable(String),
    /// The credentials, the configuration or the request must change first.
    #[error("the witness store refused the request: {0}")]
    Refused(String),
}

impl StoreError {
    /// Returns the message without the prefix that names the kind of error.
    pub fn get_reason(&self) -> &str {
        let (Self::Unavailable(reason) | Self::Refused(reason)) = self;
        reason
    }

    pub(crate) fn new_mismatch() -> Self {
        Self::Unavailable("the reply does not match the request".into())
    }
}

/// The result of [`Store::read_term`] for a store that may have been restored at any time: an etcd that denies its status,
/// or a CAS service of release 0.5.
pub const UNKNOWN_TERM: u64 = u64::MAX;

/// An external store with conditional writes. An implementation never resends a write.
#[async_trait]
pub trait Store: Send + Sync {
    /// Executes operations on distinct keys, and returns one outcome for each, in order. The
    /// operations are not atomic as a whole.
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError>;

    /// Does the same for a call on a node's record, and also returns its [`twinlog_consensus::RecordReading::service_time`].
    /// The store may delay a write that `is_deferrable`.
    async fn execute_record_call(
        &self,
        operations: Vec<(Key, Operation)>,
        _is_deferrable: bool,
    ) -> Result<(Vec<Outcome>, Duration), StoreError> {
        Ok((self.execute(operations).await?, Duration::ZERO))
    }

    /// Sends the store's cheapest request, and succeeds only when the store answers that request.
    async fn probe(&self) -> Result<(), StoreError>;

    /// Reports how many nodes call the store. In a rack cut they all do so at once, so a large cluster allows for a longer
    /// silence before it tests a connection or opens another.
    fn set_node_count(&self, _node_count: usize) {}

    /// Returns the latest time that the store's wall clock can show now, if a reply has contained a time.
    fn get_time(&self) -> Option<std::time::SystemTime> {
        None
    }

    /// Requests the time of a store whose other replies have none. Only the first call sends anything.
    async fn load_time(&self) {}

    /// Frees the space of values that were overwritten at least `min_age` ago, if the store needs that. Call it regularly.
    async fn compact_history(&self, _min_age: Duration) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns why the store is nearly full or will fill, by its latest replies.
    fn find_capacity_problem(&self) -> Option<String> {
        None
    }

    /// Fails if a corrupt request could write a key of another cluster.
    async fn check_prefix(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns a positive number that changes when the whole store restarts, and may change at other times. It is `None`
    /// for a store that cannot tell.
    async fn read_term(&self) -> Result<Option<u64>, StoreError> {
        Ok(None)
    }

    /// Fails if the store shows that it confirms writes without a flush. Each call then fails too, until this check passes.
    async fn check_durability(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Fails if a process of the store may run a release of twinlog that misses some rollbacks of the store.
    async fn check_release(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns whether a compare-and-swap on an absent key is certain to write nothing. Otherwise
    /// [`crate::Witness`] checks the store's identity after every request.
    async fn refuses_cas_on_absent_key(&self) -> bool {
        true
    }
}
