//! Revokes a store identity that a rebuild has ended and a restored backup has brought back (R13).
//!
//! A node that was down during the rebuild would act on that identity's outdated registers.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use twinlog_consensus::{RecordKey, RecordRequest, ReplicaId, StoreId};
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};
use twinlog_witness::{RecordSchedule, Witness};

use super::{record_counters::read_record_counters, sync::MetadataSync};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An identity is unused if no node writes its record for this many periods.
const WATCH_PERIOD_COUNT: u32 = 2;

/// Looks for a former identity whenever the poll of the metadata fails, for ever.
pub(crate) async fn revoke_former_identities(
    sync: Arc<MetadataSync>,
    witness: Witness,
    replica_id: ReplicaId,
    schedule: RecordSchedule,
) {
    let mut watcher = IdentityWatcher { witness: witness.clone(), replica_id, schedule, original_store_id: None };
    let cache = sync.get_cache();
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(current) = cache.get_current().filter(|_| sync.get_store_error().is_some()) else { continue };
        if cache.check_address(&current).is_ok()
            && let Some(key) = watcher.find_former_identity(&current, sync.has_confirmed_store()).await
            && witness.execute_record_call(key, RecordRequest::RevokeStore).await.is_some()
        {
            tracing::error!(
                store_id = format_args!("{:016x}", key.store_id.0),
                "revoked the witness store, which was restored from a backup that precedes its last rebuild"
            );
        }
        sleep(schedule.get_period(current.nodes.len())).await;
    }
}

struct IdentityWatcher {
    witness: Witness,
    replica_id: ReplicaId,
    schedule: RecordSchedule,
    /// An identity under which another process has written this node's record. This process is then a copy of that one.
    original_store_id: Option<StoreId>,
}

impl IdentityWatcher {
    /// Returns the key of this disk's record under the store's identity, if a rebuild has ended that identity and no node
    /// uses it. A wrong setting can lead to the store of the original of a copied site, whose nodes may only be cut off
    /// from it. `is_store_confirmed` rules that out.
    async fn find_former_identity(&mut self, current: &ClusterMetadata, is_store_confirmed: bool) -> Option<RecordKey> {
        let Self { witness, replica_id, schedule, original_store_id } = self;
        let (summary, _) = witness.get_metadata_checksum().await.ok()??;
        if summary.cluster_id != current.cluster_id
            || summary.store_id.0 == current.store_id
            || summary.version >= current.version
            || Some(summary.store_id) == *original_store_id
        {
            return None;
        }
        let key = RecordKey { store_id: summary.store_id, replica_id: *replica_id };
        let reading = witness.execute_record_call(key, RecordRequest::Read).await?;
        let is_former = reading.stored.is_some() || current.revoked_store_ids.contains(&key.store_id.0);
        reading.identity_version.filter(|_| is_former)?;
        let former = witness.get_metadata().await.ok()??.metadata;
        // A copy of the site has only other addresses. A node that has missed the rebuild is still listed at its former one.
        let has_kept_address = |node: &NodeDescriptor| {
            current.find_node(node.node_id).is_some_and(|listed| listed.peer_address == node.peer_address)
        };
        if !is_store_confirmed && !former.nodes.iter().any(has_kept_address) {
            return None;
        }
        let node_ids: Vec<u32> = former.nodes.iter().map(|node| node.node_id).collect();
        let first_counters = read_record_counters(witness, &former, &node_ids).await.ok()?;
        sleep(schedule.get_period(node_ids.len()) * WATCH_PERIOD_COUNT).await;
        let last_counters = read_record_counters(witness, &former, &node_ids).await.ok()?;
        let own_counters = first_counters.get(&replica_id.node_id.0).zip(last_counters.get(&replica_id.node_id.0));
        if own_counters.is_some_and(|(first_counter, last_counter)| first_counter < last_counter) {
            *original_store_id = Some(key.store_id);
        }
        // Without any record, nothing would show a use.
        let is_unused = first_counters == last_counters && (reading.stored.is_some() || !last_counters.is_empty());
        (is_unused && former.store_id == key.store_id.0).then_some(key)
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::{NodeId, NodeRecord, RecordStamp, StorageId};
    use twinlog_witness::{DirectoryRecord, MemoryStore};

    use super::*;

    const FORMER_KEY: RecordKey =
        RecordKey { store_id: StoreId(1), replica_id: ReplicaId { node_id: NodeId(0), storage_id: StorageId(5) } };

    fn create_metadata(store_id: u64, peer_addresses: [&str; 2]) -> ClusterMetadata {
        let create_node = |(node_id, address): (u32, &str)| NodeDescriptor {
            node_id,
            peer_address: address.into(),
            ..Default::default()
        };
        let nodes = (0..).zip(peer_addresses).map(create_node).collect();
        ClusterMetadata { store_id, version: store_id, nodes, ..Default::default() }
    }

    async fn write_record(witness: &Witness, counter: u64) {
        let stored = witness.execute_record_call(FORMER_KEY, RecordRequest::Read).await.unwrap().stored;
        let record = NodeRecord { stamp: RecordStamp { counter, nonce: 1 }, ..Default::default() };
        let write = RecordRequest::Write { expected_version: stored.map(|stored| stored.version), record };
        witness.execute_record_call(FORMER_KEY, write).await.unwrap();
    }

    /// Its store has the identity and the record of `FORMER_KEY`, and nodes at the addresses `a` and `b`.
    async fn create_watcher() -> IdentityWatcher {
        let (witness, replica_id) = (Witness::new(Arc::new(MemoryStore::default())), FORMER_KEY.replica_id);
        witness.create_metadata(create_metadata(1, ["a", "b"])).await.unwrap();
        let directory = DirectoryRecord {
            storage_id: replica_id.storage_id,
            configured_path: String::new(),
            path_in_file_system: String::new(),
            file_system_id: String::new(),
        };
        witness.write_directory_record(0, &directory).await.unwrap();
        write_record(&witness, 1).await;
        let schedule = RecordSchedule { min_period: Duration::from_millis(50), ..Default::default() };
        IdentityWatcher { witness, replica_id, schedule, original_store_id: None }
    }

    #[tokio::test]
    async fn moved_node_finds_the_former_identity_and_a_copied_site_does_not() {
        for (peer_addresses, is_store_confirmed, is_expected) in
            [(["a", "b"], false, true), (["c", "b"], false, true), (["c", "d"], true, true), (["c", "d"], false, false)]
        {
            let current = create_metadata(2, peer_addresses);
            let key = create_watcher().await.find_former_identity(&current, is_store_confirmed).await;
            assert_eq!(key, is_expected.then_some(FORMER_KEY), "{peer_addresses:?}, confirmed: {is_store_confirmed}");
        }
    }

    #[tokio::test]
    async fn node_without_a_former_record_finds_only_a_revoked_identity() {
        let (mut watcher, mut current) = (create_watcher().await, create_metadata(2, ["a", "b"]));
        watcher.replica_id.node_id = NodeId(2);
        assert_eq!(watcher.find_former_identity(&current, true).await, None);
        current.revoked_store_ids.push(1);
        assert_eq!(watcher.find_former_identity(&current, true).await.unwrap().store_id, StoreId(1));

        watcher.witness = Witness::new(Arc::new(MemoryStore::default()));
        watcher.witness.create_metadata(create_metadata(1, ["a", "b"])).await.unwrap();
        assert_eq!(watcher.find_former_identity(&current, true).await, None, "no node has written a record");
    }

    #[tokio::test]
    async fn copy_of_one_node_keeps_the_identity_under_which_its_original_has_written() {
        let (mut watcher, current) = (create_watcher().await, create_metadata(2, ["c", "b"]));
        let witness = watcher.witness.clone();
        // The store answers at once, so the write falls between the two readings of the counters.
        let (key, ()) = tokio::join!(biased; watcher.find_former_identity(&current, false), write_record(&witness, 2));
        assert_eq!([key, watcher.find_former_identity(&current, false).await], [None, None]);
    }
}
