//! `twinlog cluster top`.

use std::cmp::Reverse;
use std::time::Duration;

use serde::Serialize;
use twinlog_cluster::{AdminClient, AvailableGroup};

use super::record_rates::measure_record_rates;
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
    let (status, rates) =
        measure_record_rates(SAMPLE_INTERVAL, async || admin.get_cluster_status(&endpoints).await).await?;
    let get_rate = |group: &AvailableGroup| rates.get(&group.group).copied().unwrap_or(0);
    let mut rows = Vec::from_iter(
        status.available_groups.iter().map(|group| GroupRow { group, records_per_second: get_rate(group) }),
    );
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
