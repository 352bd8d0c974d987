//! Revokes a store identity that a rebuild has ended and a restored backup has brought back (R13).
//!
//! A node that was down during the rebuild would act on that identity's outdated registers.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use twinlog_consensus::{RecordKey, RecordRequest, ReplicaId};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{RecordSchedule, Witness};

use crate::metadata::{MetadataCache, read_record_counters};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An identity is unused if no node writes its record for this many periods.
const WATCH_PERIOD_COUNT: u32 = 2;

/// Looks for a former identity whenever the poll of the metadata fails, for ever.
pub(crate) async fn revoke_former_identities(
    cache: Arc<MetadataCache>,
    witness: Witness,
    replica_id: ReplicaId,
    schedule: RecordSchedule,
) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(current) = cache.get_current().filter(|_| cache.get_store_error().is_some()) else { continue };
        if cache.check_address(&current).is_ok()
            && let Some(key) = find_former_identity(&witness, &current, replica_id, schedule).await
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

/// Returns this disk's record under the store's identity, if this disk has left that identity and no node uses it.
/// A wrong setting can lead to a store that other nodes use, such as the original of a restored site.
async fn find_former_identity(
    witness: &Witness,
    current: &ClusterMetadata,
    replica_id: ReplicaId,
    schedule: RecordSchedule,
) -> Option<RecordKey> {
    let (summary, _) = witness.get_metadata_checksum().await.ok()??;
    if summary.cluster_id != current.cluster_id
        || summary.store_id.0 == current.store_id
        || summary.version >= current.version
    {
        return None;
    }
    let key = RecordKey { store_id: summary.store_id, replica_id };
    let reading = witness.execute_record_call(key, RecordRequest::Read).await?;
    reading.stored.and(reading.identity_version)?;
    let former = witness.get_metadata().await.ok()??.metadata;
    // A copy of the site has other addresses, and the nodes of its original may only be cut off from their store.
    let [former_node, own_node] = [&former, current].map(|metadata| metadata.find_node(replica_id.node_id.0));
    if former_node?.peer_address != own_node?.peer_address {
        return None;
    }
    let node_ids: Vec<u32> = former.nodes.iter().map(|node| node.node_id).collect();
    let first_counters = read_record_counters(witness, &former, &node_ids).await.ok()?;
    sleep(schedule.get_period(node_ids.len()) * WATCH_PERIOD_COUNT).await;
    let is_unused = read_record_counters(witness, &former, &node_ids).await.ok()? == first_counters;
    (is_unused && former.store_id == key.store_id.0).then_some(key)
}
