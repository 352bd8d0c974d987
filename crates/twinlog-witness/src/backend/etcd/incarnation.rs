//! Detects `etcdutl snapshot restore`, which can keep the cluster ID and starts the Raft terms again
//! (journal/bugs/rollback/etcdutl-restore-repeats-term.md).
//!
//! An entry of etcd's log raises the revision by at most 1, so the log index minus the revision never falls. A restore
//! keeps the revision and starts a new log, which lowers that difference by the number of entries in the snapshot.

use serde::{Deserialize, Serialize};

use super::{
    EtcdStore,
    messages::{ResponseHeader, StatusResponse},
};
use crate::{
    Key, Operation, Outcome, StoreError, UNKNOWN_TERM, ValueVersion,
    codec::{decode_value, encode_bound_value},
};

const KEY_NAME: &str = "incarnation";

/// The time between two restores of etcd.
#[derive(Serialize, Deserialize)]
struct Incarnation {
    /// Part of each term. It is 0 until the first restore, so that nodes of release 0.6 compute the same terms.
    id: u64,
    /// The log index minus the revision is never lower in this incarnation.
    min_index_offset: i64,
}

impl EtcdStore {
    /// Returns a term that neither a restart nor a restore repeats. Stores a new incarnation if etcd was restored, because
    /// later entries that change no key hide that restore.
    pub(super) async fn read_unique_term(&self) -> Result<u64, StoreError> {
        let key = Key::Named(KEY_NAME.into());
        let (header, value) = self.read_with_header(&key).await?;
        let call = |connection| async move { self.client.find_status(&connection, true).await };
        // Some versions give their status only to the role root.
        let Some(StatusResponse { header: Some(status_header), raft_index, .. }) =
            self.run_call(&self.operation_link, call).await?
        else {
            return Ok(UNKNOWN_TERM);
        };
        // etcd reads the revision of a status before its index, so this is no lower than the true offset.
        let max_index_offset = raft_index.cast_signed().wrapping_sub(status_header.revision);
        let id = match value.as_ref().map(|value| decode_value::<Incarnation>(&key, &value.0)) {
            Some(Ok(stored)) if stored.min_index_offset <= max_index_offset => {
                return Ok(compute_term(&header, stored.id));
            }
            Some(_) => rand::random(),
            None => 0,
        };
        // A revision from after `raft_index` gives a lower bound.
        let min_index_offset = raft_index.cast_signed().wrapping_sub(self.read_with_header(&key).await?.0.revision);
        let write =
            Operation::new_conditional_write(value, encode_bound_value(&key, &Incarnation { id, min_index_offset }));
        match self.execute_verified(&[(key, write)]).await.remove(0) {
            Outcome::Written(_) => {
                if id != 0 {
                    tracing::warn!("etcd was restored from a snapshot, so each starting node waits for a second one");
                }
                Ok(compute_term(&header, id))
            }
            Outcome::Unknown(error) => Err(error),
            _ => Err(StoreError::Unavailable(format!("another node has changed the key {KEY_NAME}"))),
        }
    }

    async fn read_with_header(&self, key: &Key) -> Result<(ResponseHeader, Option<ValueVersion>), StoreError> {
        let range = self.send_read(&key.get_path(&self.prefix)).await?.range.unwrap_or_default();
        let value = range.entries.into_iter().next().map(|entry| ValueVersion(entry.value));
        Ok((range.header.ok_or_else(StoreError::new_mismatch)?, value))
    }
}

/// A restart of a majority ends the Raft term.
fn compute_term(header: &ResponseHeader, incarnation_id: u64) -> u64 {
    header.cluster_id.wrapping_add(header.raft_term).wrapping_add(incarnation_id).max(1)
}
