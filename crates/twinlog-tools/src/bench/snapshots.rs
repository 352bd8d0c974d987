//! Reads snapshots of the accounts of transfers, during the load and after it.

use std::time::Duration;

use anyhow::Result;
use twinlog_client::{Client, ClientConfig};
use twinlog_cluster::summarize_reports;

use super::Target;
use crate::{
    history::SnapshotRecord, load::LoadContext, records::LEDGER_KEY_PREFIX, transfer::HOLD_TIMEOUT, wait::wait_until,
};

/// A group may be unavailable, or have one copy, for this long before the snapshot is given up.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for the last credits and expiries after the load, beyond the timeout of holds.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts a snapshot every `load.snapshot_interval_s` of the measured time, unless one is still in progress.
pub(super) async fn read_periodic_snapshots(context: &LoadContext) -> Vec<Result<SnapshotRecord, String>> {
    let (workload, mut snapshots) = (&context.plan.workload, Vec::new());
    let interval_s = workload.load.snapshot_interval_s;
    let start_times_s = (0..).map(|index| f64::from(index) * interval_s);
    for at_s in start_times_s
        .take_while(|at_s| workload.load.has_transfers() && interval_s > 0.0 && *at_s < workload.duration_s)
    {
        context.cancellation.run_until_cancelled(context.clock.sleep_until(workload.get_time_us(at_s))).await;
        if !context.is_running() {
            break;
        }
        snapshots.push(read_snapshot(context).await);
    }
    snapshots
}

/// Waits until no credit is pending and no hold is open. The checker reports what a timeout leaves.
pub(super) async fn wait_for_settlement(target: &Target<'_>) {
    let is_settled = async || {
        let Ok((metadata, reports)) = target.admin.inspect_cluster(&target.endpoints).await else { return false };
        let mut nodes = reports.values().flatten().filter_map(|status| status.transfers.as_ref());
        summarize_reports(&metadata, &reports).groups.unavailable == 0
            && nodes.all(|transfers| transfers.pending_credit_count + transfers.open_hold_count == 0)
    };
    let _timeout = wait_until("the last credits and expiries", HOLD_TIMEOUT + SETTLEMENT_TIMEOUT, is_settled).await;
}

pub(super) async fn read_snapshot(context: &LoadContext) -> Result<SnapshotRecord, String> {
    let config = ClientConfig { network: context.network.clone(), timeout: CALL_TIMEOUT, ..ClientConfig::default() };
    let (client, start_us) =
        (Client::with_metadata(context.plan.metadata.clone(), config), context.clock.get_time_us());
    let snapshot = client.read_snapshot(&LEDGER_KEY_PREFIX[..]).await.map_err(|error| error.to_string())?;
    Ok(SnapshotRecord::new(&snapshot, context.plan.get_accounts(), start_us..context.clock.get_upper_time_us()))
}
