//! Finds members that confirm writes without a flush, by the metrics of their WAL.
//!
//! The command line in `/debug/vars` would miss `--unsafe-no-fsync` in the environment or in a configuration file.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use http_body_util::{BodyExt, Limited};
use hyper::{Response, body::Incoming};
use tokio::time::timeout;
use twinlog_net::Network;

use super::{
    http::{BoxedError, fetch_page},
    messages::parse_member_url,
};
use crate::StoreError;

const READ_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PAGE_BYTES: usize = 16 << 20;
const WRITE_COUNT: usize = 8;
/// A correct member extends its WAL without a completed flush only by a commit index, and by the entry that it is flushing.
const MAX_UNFLUSHED_WRITE_COUNT: usize = 3;

#[derive(Clone, Copy)]
struct WalCounters {
    flush_count: f64,
    written_bytes: f64,
}

/// Returns an error for a member at one of `urls` whose WAL grows with the calls of `send_write`, and is never flushed. A URL
/// without metrics passes. Fails if a write does.
pub(super) async fn find_unflushed_member<F: Future<Output = Result<(), StoreError>>>(
    network: &Network,
    urls: BTreeSet<String>,
    send_write: impl Fn() -> F,
) -> Result<Option<StoreError>, StoreError> {
    let first_samples = join_all(urls.iter().map(|url| read_counters(network, url))).await;
    // The members without a flush so far, with their last sample and the number of its increases.
    let mut suspects = Vec::from_iter(urls.iter().zip(first_samples).filter_map(|(url, first)| Some((url, first?, 0))));
    for _ in 0..WRITE_COUNT {
        if suspects.is_empty() {
            break;
        }
        send_write().await?;
        let samples = join_all(Vec::from_iter(suspects.iter().map(|(url, ..)| read_counters(network, url)))).await;
        suspects = (suspects.into_iter().zip(samples))
            .filter_map(|((url, previous, write_count), sample)| {
                let sample = sample.filter(|sample| sample.flush_count == previous.flush_count)?;
                Some((url, sample, write_count + usize::from(sample.written_bytes > previous.written_bytes)))
            })
            .collect();
    }
    let suspect = suspects.iter().find(|(.., write_count)| *write_count > MAX_UNFLUSHED_WRITE_COUNT);
    Ok(suspect.map(|(url, _, write_count)| {
        StoreError::Refused(format!(
            "{url}: etcd has flushed none of {write_count} writes, so a power loss can undo a failover; restart it without \
             --unsafe-no-fsync"
        ))
    }))
}

async fn read_counters(network: &Network, url: &str) -> Option<WalCounters> {
    let url = parse_member_url(url)?;
    timeout(READ_TIMEOUT, fetch_page(network, &url, "/metrics", parse_counters)).await.ok()?.ok()
}

async fn parse_counters(response: Response<Incoming>) -> Result<WalCounters, BoxedError> {
    let body = Limited::new(response.into_body(), MAX_PAGE_BYTES).collect().await?.to_bytes();
    let page = String::from_utf8_lossy(&body);
    let find_metric = |name: &str| {
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        value.ok_or_else(|| format!("the page lacks the metric {name}"))
    };
    Ok(WalCounters {
        flush_count: find_metric("etcd_disk_wal_fsync_duration_seconds_count")?,
        written_bytes: find_metric("etcd_disk_wal_write_bytes_total")?,
    })
}
