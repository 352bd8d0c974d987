//! `twinlog trim --wait`.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use twinlog_client::{Client, Error, ReadRequest, TrimReply};
use twinlog_cluster::AdminClient;
use twinlog_proto::format::FormatVersion;
use twinlog_proto::v1::EraseTrimmedRequest;

use crate::arguments::ClusterArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ErasureArguments {
    /// Return only when the trimmed values have left every file of every node. Otherwise that takes up to an hour
    #[arg(long)]
    pub wait: bool,
    /// Fail if --wait takes longer. The nodes continue
    #[arg(long, value_name = "DURATION", default_value = "1h", requires = "wait", value_parser = humantime::parse_duration)]
    wait_timeout: Duration,
    /// Also delete the replicas that a forced recovery has quarantined, with the only copy of the writes that it lost
    #[arg(long, requires = "wait")]
    delete_quarantined: bool,
}

/// The nodes that have not confirmed an erasure, each with its cause.
#[derive(Default)]
struct UnconfirmedNodes {
    pending: Vec<String>,
    /// They do not answer, and have no replica now.
    unreachable: Vec<String>,
}

/// Fails if no node could erase all records before `before_offset`.
pub async fn check_erasability(client: &Client, group: u32, before_offset: u64) -> anyhow::Result<()> {
    if !client.get_metadata().allows_format_version(FormatVersion::V3) {
        return Err(Error::upgrade_not_finalized("--wait", FormatVersion::V3).into());
    }
    let offsets = client.get_offset_range(group).await?;
    let from_offset = before_offset.clamp(offsets.start, offsets.end);
    let page = client.read(ReadRequest { group, from_offset, ..Default::default() }).await?;
    let append_end = page.records.iter().find(|record| record.last_in_append).map_or(0, |record| record.offset + 1);
    ensure!(
        !page.starts_inside_append,
        "not applied: offset {from_offset} is inside an append, which leaves the files only as a whole; pass --before \
         {append_end} to erase it"
    );
    Ok(())
}

impl ErasureArguments {
    /// Waits until no node has a record that `trim` has dropped.
    pub async fn wait_for_erasure(
        &self,
        client: &Client,
        cluster: &ClusterArguments,
        trim: &TrimReply,
    ) -> anyhow::Result<()> {
        let result = self.poll_until_erased(client, cluster, trim).await;
        result.context("the group is trimmed, but its erasure is not confirmed")
    }

    async fn poll_until_erased(
        &self,
        client: &Client,
        cluster: &ClusterArguments,
        trim: &TrimReply,
    ) -> anyhow::Result<()> {
        let header = trim.header.unwrap_or_default();
        let request = EraseTrimmedRequest {
            group: header.log_id + header.group,
            generation: header.generation,
            start_offset: trim.start_offset,
            end_offset: client.get_offset_range(header.group).await?.end,
            delete_quarantined: self.delete_quarantined,
        };
        let (admin, endpoints) = (AdminClient::new(cluster.create_network()?), cluster.resolve_endpoints()?);
        let (start_time, mut progress_time) = (Instant::now(), Instant::now());
        loop {
            let nodes = poll_nodes(&admin, &endpoints, request).await?;
            if nodes.pending.is_empty() {
                for cause in nodes.unreachable {
                    eprintln!(
                        "warning: {cause}; if it has had a replica of the group, its disk may still hold the records"
                    );
                }
                return Ok(());
            }
            let causes = nodes.pending[..nodes.pending.len().min(4)].join("; ");
            ensure!(start_time.elapsed() < self.wait_timeout, "--wait-timeout has passed: {causes}");
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                eprintln!("waiting for {} nodes: {causes}", nodes.pending.len());
                progress_time = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

async fn poll_nodes(
    admin: &AdminClient,
    endpoints: &[String],
    request: EraseTrimmedRequest,
) -> anyhow::Result<UnconfirmedNodes> {
    let metadata = admin.fetch_metadata(endpoints).await?;
    let placement = metadata.get_placement(request.group).context("its log has been deleted")?;
    let mut nodes = UnconfirmedNodes::default();
    for (node_id, result) in admin.erase_trimmed_records(&metadata, request).await {
        match result {
            Ok(reply) if reply.complete => {}
            Ok(reply) if reply.has_quarantined_replica => anyhow::bail!(
                "node {node_id} has a replica that a forced recovery has quarantined: save the lost writes with \
                 `twinlog dump --archived`, and run this command again with --delete-quarantined"
            ),
            Ok(reply) if reply.blocked_reason.is_empty() => nodes.pending.push(format!("node {node_id} is erasing")),
            Ok(reply) => nodes.pending.push(format!("node {node_id}: {}", reply.blocked_reason)),
            Err(error) => {
                let has_replica = placement.list_node_ids().any(|id| id == node_id);
                let causes = if has_replica { &mut nodes.pending } else { &mut nodes.unreachable };
                causes.push(format!("node {node_id} does not answer: {error}"));
            }
        }
    }
    Ok(nodes)
}
