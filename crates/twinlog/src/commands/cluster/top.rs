//! `twinlog cluster top`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;
use twinlog_cluster::{AdminClient, AvailableGroup};

use super::status::format_size;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::output::{print_json, print_line};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Show the busiest and the largest groups
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of groups in each list
    #[arg(long, default_value_t = 10)]
    count: usize,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, Copy, Serialize)]
struct GroupRow<'a> {
    #[serde(flatten)]
    group: &'a AvailableGroup,
    records_per_second: u64,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let endpoints = arguments.cluster.resolve_endpoints()?;
    let admin = AdminClient::new(arguments.cluster.create_network()?);
    let first_groups = admin.get_cluster_status(&endpoints).await?.available_groups;
    let start_time = Instant::now();
    tokio::time::sleep(SAMPLE_INTERVAL).await;
    let groups = admin.get_cluster_status(&endpoints).await?.available_groups;
    let elapsed_s = start_time.elapsed().as_secs_f64();

    let first_offsets: BTreeMap<u32, u64> = first_groups.iter().map(|group| (group.group, group.end_offset)).collect();
    let mut rows = Vec::new();
    for group in &groups {
        let record_count = first_offsets.get(&group.group).map_or(0, |offset| group.end_offset.saturating_sub(*offset));
        rows.push(GroupRow { group, records_per_second: (record_count as f64 / elapsed_s).ceil() as u64 });
    }
    let row_count = arguments.count.min(rows.len());
    rows.sort_by_key(|row| Reverse(row.group.stored_bytes));
    let largest = rows[..row_count].to_vec();
    rows.sort_by_key(|row| Reverse(row.records_per_second));
    let busiest = &rows[..row_count];
    if output.json {
        return print_json(&serde_json::json!({ "busiest": busiest, "largest": largest }));
    }
    print_rows("BUSIEST", busiest)?;
    print_line("")?;
    print_rows("LARGEST", &largest)
}

fn print_rows(title: &str, rows: &[GroupRow]) -> anyhow::Result<()> {
    print_line(format_args!("{title}  LEADER  RECORDS/S      STORED"))?;
    for GroupRow { group, records_per_second } in rows {
        let stored = format_size(group.stored_bytes);
        print_line(format_args!(
            "{:<7} {:>7} {records_per_second:>10} {stored:>11}",
            group.group, group.leader_node_id
        ))?;
    }
    Ok(())
}
