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
        if let Err(error) = edit_metadata(&witness, &cache, &generations).await {
            tracing::warn!(error, ?generations, "cannot record the generations of a forced recovery yet");
        }
        cache.request_refresh();
    }
}

async fn edit_metadata(witness: &Witness, cache: &MetadataCache, generations: &Generations) -> Result<(), String> {
    let stored = witness.get_metadata().await.map_err(|error| error.to_string())?.ok_or("the store has no metadata")?;
    let cached = cache.get_current().unwrap_or_default();
    let mut metadata = stored.metadata.clone();
    if (metadata.cluster_id, metadata.store_id) != (cached.cluster_id, cached.store_id)
        || metadata.version < cached.version
    {
        return Err(format!("the store's metadata (version {}) does not continue this node's", metadata.version));
    }
    if metadata.raise_generations(generations) {
        metadata.version += 1;
        witness.replace_metadata(&stored, metadata).await.map_err(|error| error.to_string())?;
    }
    Ok(())
}
