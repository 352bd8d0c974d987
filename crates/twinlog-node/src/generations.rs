//! Records the generations of forced recoveries in the cluster metadata (R12).
//!
//! Every node caches them, so a generation is not used again after its replicas and the store are lost. They also
//! reach a leader that was attested to be stopped and still runs.

use std::{collections::BTreeMap, sync::Arc};

use tokio::sync::watch;
use twinlog_witness::Witness;

use crate::metadata::MetadataCache;

/// The generation of each group that this node leads in a later one than the metadata has.
pub(crate) type Generations = BTreeMap<u32, u64>;

/// Makes one attempt for each value of `requests`. The shard repeats its request until the metadata has changed.
pub(crate) async fn record_generations(
    witness: Witness,
    cache: Arc<MetadataCache>,
    mut requests: watch::Receiver<Generations>,
) {
    while requests.changed().await.is_ok() {
        let generations = requests.borrow_and_update().clone();
        if let Err(error) = cache.complete_stored_metadata(&witness, &generations).await {
            tracing::warn!(error, ?generations, "cannot record the generations of a forced recovery yet");
        }
        cache.request_refresh();
    }
}
