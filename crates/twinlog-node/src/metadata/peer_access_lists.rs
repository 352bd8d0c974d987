//! Reads the access lists from other nodes after a start, and at a start, and while the polls of the store fail.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use twinlog_net::Network;

use super::{access_list_requests::record_peer_access_lists, sync::MetadataSync};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after a round of requests. During an outage of the store every node makes them.
const FETCH_INTERVAL: Duration = Duration::from_secs(2);

/// Runs for ever, unless `network` has no TLS. A caller then has no name.
pub(crate) async fn fetch_peer_access_lists(sync: Arc<MetadataSync>, network: Network) {
    let cache = sync.get_cache();
    let lists = cache.get_access_lists();
    // A node with an empty disk cannot tell whether the store has been restored from a backup.
    let mut has_reply = false;
    while network.get_certificate_expiry_s() > 0 {
        sleep(CHECK_INTERVAL).await;
        let Some(metadata) = cache.get_current() else {
            continue;
        };
        if has_reply && !sync.is_poll_failing() {
            continue;
        }
        if record_peer_access_lists(cache, &metadata, &network).await {
            has_reply = true;
            lists.set_confirmed();
        }
        if lists.is_confirmed() {
            sleep(FETCH_INTERVAL).await;
        }
    }
}
