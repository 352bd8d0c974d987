//! `twinlog log list` and `twinlog log describe`.

use std::time::Duration;

use anyhow::Context;
use twinlog_cluster::{AdminClient, LogSummary};
use twinlog_proto::parse_log_selector;
use twinlog_proto::v1::RetentionPolicy;

use super::LogName;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::commands::cluster::retention::{describe_policy, format_duration};
use crate::commands::cluster::status::format_size;
use crate::output::{print_json, print_line};

/// List the logs
#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Show a log's groups, records, retention and grants
#[derive(clap::Args)]
pub struct DescribeArguments {
    #[command(flatten)]
    log: LogName,
    #[command(flatten)]
    cluster: ClusterArguments,
}

async fn fetch_logs(cluster: &ClusterArguments) -> anyhow::Result<Vec<LogSummary>> {
    cluster.require_no_log()?;
    let admin = AdminClient::new(cluster.create_network()?);
    Ok(admin.get_cluster_status(&cluster.resolve_endpoints()?).await?.logs)
}

pub async fn list_logs(arguments: ListArguments, output: OutputArguments) -> anyhow::Result<()> {
    let logs = fetch_logs(&arguments.cluster).await?;
    if output.json {
        return print_json(&logs);
    }
    format_log_table(&logs).into_iter().try_for_each(print_line)
}

/// Returns a header, and one row for each of `logs`.
pub fn format_log_table(logs: &[LogSummary]) -> Vec<String> {
    let name_width = logs.iter().map(|log| log.name.len()).max().unwrap_or(0);
    let format_row = |[name, state, routing, groups, group_ids, records, stored]: [&str; 7]| {
        format!("{name:<name_width$}  {state:<8}  {routing:<12} {groups:>7}  {group_ids:<15} {records:>12} {stored:>9}")
    };
    let mut rows = vec![format_row(["LOG", "STATE", "ROUTING", "GROUPS", "GROUP IDS", "RECORDS", "STORED"])];
    for log in logs {
        let (groups, records) = (log.group_count.to_string(), log.record_count.to_string());
        let stored = format_size(log.stored_bytes);
        rows.push(format_row([&log.name, log.state, log.routing, &groups, &format_group_ids(log), &records, &stored]));
    }
    rows
}

fn format_group_ids(log: &LogSummary) -> String {
    format!("{}-{}", log.log_id, log.log_id as usize + log.group_count - 1)
}

pub async fn describe_log(arguments: DescribeArguments, output: OutputArguments) -> anyhow::Result<()> {
    let selector = &arguments.log.name;
    let (name, log_id) = parse_log_selector(selector);
    let logs = fetch_logs(&arguments.cluster).await?;
    let log = logs.iter().rfind(|log| log.name == name && log_id.is_none_or(|log_id| log_id == log.log_id));
    let log = log.with_context(|| format!("log {selector} does not exist; `twinlog log list` prints the logs"))?;
    if output.json {
        return print_json(log);
    }
    let LogSummary { group_count, single_copy_group_count, unavailable_group_count, max_age_ms, max_bytes, .. } = *log;
    let grants: Vec<_> = log.grants.iter().map(|(name, access)| format!("{name} ({access})")).collect();
    let rows = [
        ("log", format!("{name}, ID {}, {}", log.log_id, log.state)),
        ("routing", log.routing.to_owned()),
        (
            "groups",
            format!("{group_count}, {single_copy_group_count} on one copy, {unavailable_group_count} unavailable"),
        ),
        ("group IDs", format_group_ids(log)),
        ("records", format!("{} retained, {} not archived", log.record_count, log.unarchived_record_count)),
        ("stored", format!("{} per copy", format_size(log.stored_bytes))),
        ("retention per group", describe_policy(RetentionPolicy { max_age_ms, max_bytes, ..Default::default() })),
        ("idempotency window", format_duration(Duration::from_millis(log.idempotency_window_ms))),
        ("grants", if grants.is_empty() { "none".to_owned() } else { grants.join(", ") }),
    ];
    rows.into_iter().try_for_each(|(label, value)| print_line(format_args!("{:<21}{value}", format!("{label}:"))))
}
